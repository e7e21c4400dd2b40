# WRONG-12: B-frames at a low frame rate give the slate

**Found by** the project's own tests, and again by the hosts tester, a model. With x264's defaults at 1 fps, 89 of 89 live parts were the slate.

**Cause.** Each part needs a picture, and the origin cannot insert a repeat between reordered pictures.

**Failed attempt.** The origin inserted its usual repeat after each reordered picture, for x264 at 2 fps with three B-frames. ffmpeg then showed only pictures 1, 5, 9 and 13, and no B-frame.

**Not built.** A repeat could take the order count of the picture on screen, and copy the nearest reference picture. The origin would have to model the decoder's reference list, and keep that state across a failover. A picture that is no reference cannot be copied at all, nor can one from before an IDR picture that is still on screen.

**Tests.** Expected to fail: `TestReorderedVideoAtALowFrameRateIsLive`.
