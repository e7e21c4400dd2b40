# WRONG-11: a step of the RTMP capture clock misaligned a lagging track

**Found by** the clients tester, a model. An encoder that ran slower than real time, with 130 to 200 ms of lag, had 6 to 24 pictures recorded 1.5 to 2.4 s out of sync.

**Cause.** The gateway moved the capture times of all tracks at one instant. The lagging track's frames from before that media time therefore followed the discontinuity.

**Fix.** A step that makes a discontinuity applies from one media time on.

**Test.** `TestClockStepReachesALaggingTrackAtTheSameMediaTime`.
