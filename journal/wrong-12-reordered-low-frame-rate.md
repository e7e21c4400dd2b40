# WRONG-12: B-frames at a low frame rate give the slate

**Found by** the project's own tests, and again by the hosts tester, a model. With x264's defaults at 1 fps, 89 of 89 live parts were the slate.

**Cause.** Each part needs a picture, and the origin cannot insert a repeat between reordered pictures.

**Fix.** None was attempted. It needs either rewritten slice headers in all later pictures, or parts without a picture that every player accepts.

**Tests.** Expected to fail: `TestReorderedVideoAtALowFrameRateIsLive`.
