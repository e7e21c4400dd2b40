# LIVE-5: audio is over 2 s old when a track lags

**Found by** the project's own tests, and again by the hosts tester, a model. With a lag of 2 s, audio was up to 2.5 s old.

**Cause.** An entry has every track, so it waits for the latest one.

**Fix.** None was attempted. If the audio is the late track, it is that old when it arrives. If the video is, cutting without it would give live viewers no video at all, and keeping both needs entries whose tracks cover different times.

**Test.** Expected to fail: `TestAudioIsAtMostTwoSecondsOldWhileVideoLags`.
