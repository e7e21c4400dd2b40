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

A verifying tester, a model, found that a backward jump during a mute left a stale record, which the jump now clears.

**Tests.** `TestDefaultCaptureTimeOfFramesBufferedAcrossAMute`, `TestDefaultCaptureTimeAfterABackwardJumpDuringAMute`.

## Queues, and a track that resumes from its old timestamp

The same tester found two more cases. Both came from dating each frame at once, before anything showed why it was late.

| Symptom | Cause | Fix |
|---|---|---|
| Two writers blocked for 5 s and wrote their queues one after the other. 102 to 139 pictures were up to 4.6 s off | Each queued frame had another capture offset, so each queue made a discontinuity | A late frame waits while its track catches up. The queue then gets the offset of its last frame |
| A track that resumed from its old timestamp after 5 s was never live again. The previous fix caused this | It counted as buffered for ever | The publisher realigns it with the RTMP listener's detector, now in `internal/media/tracklag` |

On real processes, all 8 hosts with these faults of 5 s have every frame saved and within 10 ms of the other track. The resumed audio plays for 15 or 16 of its 17 s, against 6 s before.

**Failed attempt.** A verifying tester, a model, showed that a writer that caught up at 1.7 times real time sent nothing until then, which could end its show. After 200 ms, such frames are now sent with the earlier offset. A track that was over 3 s late from its first frame was also realigned, and now keeps its decode times (`TestSlowCatchUpIsSentWhileItLasts`, `TestTrackThatIsLateFromItsFirstFrameKeepsItsDecodeTimes`).

**Cost.** Queued frames now have their true age, so viewers hold until the writer has caught up, as with `CaptureTime`: 10 s after a stall of 5 s at that speed. Regular batches are [paced](live-12-batches.md). A track that becomes constantly over 3 s late is [taken for a paused one](hang-13-audio-from-old-timestamp.md). After a pause of over 1 s, the first frames are sent about 100 ms later. The first 2 s of a realigned track are only recorded.

**Limit.** A track whose timestamps pause for under 3 s writes the same frames at the same instants as one that starts to lag, and a lag must stay aligned. Such a host breaks the rule of one media clock.

**Tests.** `TestDefaultCaptureTimeOfQueuesThatAreWrittenOneAfterTheOther`, `TestQueuedFramesKeepTheirCaptureTimes`, `TestTrackThatResumesFromItsOldTimestampIsLiveAndAligned`, `TestHostWhoseTimestampsAllPauseIsLiveAtOnce`, `TestTracksAreAlignedAgainAfterAConstantDelayEnds`.
