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

**Cost.** A track that resumes from its old timestamp after over 4 s counts as buffered, and is not live again. It used to play with many gaps. Such a host breaks the rule of one media clock, and its frames cannot be told from delayed ones. A verifying tester, a model, found this, and also that a backward jump during a mute left a stale record, which the jump now clears.

**Open.** The same tester blocked both writers for 5 s, and wrote their queues one after the other. 102 to 139 pictures were up to 4.6 s off. Each frame of a burst has another offset, and the publisher keeps only the latest. No fix was attempted. Setting `CaptureTime` avoids it.

**Tests.** `TestDefaultCaptureTimeOfFramesBufferedAcrossAMute`, `TestDefaultCaptureTimeAfterABackwardJumpDuringAMute`. Expected to fail: `TestDefaultCaptureTimeOfQueuesThatAreWrittenOneAfterTheOther`.
