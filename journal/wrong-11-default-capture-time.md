# WRONG-11: a late track without capture times broke the show

**Found by** the hosts tester, a model. With the default `CaptureTime` and a 2 s lag, all frames were misaligned, by up to 3.3 s.

**Cause.** The default was the time of writing, so the tracks' capture clocks differed by the lag, and each change of track was a discontinuity.

**Fix.** The publisher measures each track's lag and subtracts it. It keeps the lags constant while a pause or a jump passes through the tracks. A comparison for each track at the origin was not chosen: there, a jump of 2 to 4 s looks like a lag.

**Tests.** `TestDefaultCaptureTimeLeavesOutTheLagOfATrack`.

**Open.** The media tester, a model, found frames up to 6 s off when an encoder holds them across a 5 s camera mute. They are written after the mute, and the publisher takes that step for a pause and keeps the earlier lag. `TestDefaultCaptureTimeOfFramesBufferedAcrossAMute` is the expected failure, with an error of 5 s. No fix was attempted.
