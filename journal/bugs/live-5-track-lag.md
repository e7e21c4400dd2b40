# LIVE-5: audio is over 2 s old when a track lags

**Found by** the project's own tests, and again by the hosts tester, a model. With a lag of 2 s, audio was up to 2.5 s old.

**Cause.** An entry has every track, so it waits for the latest one.

**No fix keeps all promises.** With a lag of 2.5 s, a picture reaches the origin 2.5 s after its capture. Audio that plays within a frame of it is at least that old. So at most two of these hold: audio within 2 s, aligned tracks, and live video for a lag of up to 3 s. livedge keeps the last two. Cutting without the video would keep the first two, and give that host's viewers no video for the whole show.

**Test.** Expected to fail: `TestAudioIsAtMostTwoSecondsOldWhileVideoLags`.
