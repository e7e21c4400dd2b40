# WRONG-11: a late track without capture times broke the show

**Found by** the hosts tester, a model. With the default `CaptureTime` and a 2 s lag, all frames were misaligned, by up to 3.3 s.

**Cause.** The default was the time of writing, so the tracks' capture clocks differed by the lag, and each change of track was a discontinuity.

**Fix.** The publisher measures each track's lag and subtracts it. It keeps the lags constant while a pause or a jump passes through the tracks. A comparison for each track at the origin was not chosen: there, a jump of 2 to 4 s looks like a lag.

**Tests.** `TestDefaultCaptureTimeLeavesOutTheLagOfATrack`.

## Frames that are buffered across a mute

The media tester, a model, found frames up to 6 s off when an encoder holds them across a 5 s camera mute.

**Cause.** They are written after the mute. The publisher took that step for a pause, and kept the earlier lag.

**Fix.** Each track records how far the tracks with the same capture offset have advanced. While its lag is not measured, a frame up to that decode time gets their offset. On real processes, 21 frames were up to 5.7 s off, and none is now.

**Limit.** A host with one track has nothing to compare with, and must set `CaptureTime`.

**Test.** `TestDefaultCaptureTimeOfFramesBufferedAcrossAMute`.
