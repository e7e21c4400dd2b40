# LIVE-12: a Go host that wrote in batches lost a quarter of its live media

**Found by** a verifying tester, a model. With the default `CaptureTime` and batches of 2 s, viewers had 25 s of silence in 91 s.

**Cause.** The [fix for queued frames](wrong-11-default-capture-time.md) dated each batch as a queue. Its first frames were then 2 s old, and players skipped them.

**Fix.** If a short run of writes advances faster than real time, and the writer is then idle for over 1 s, the publisher adds the batch's length to later capture times, up to 3 s. It sends each header when it is due, so the origin gets a steady stream. Dating each frame at its write, as the last release did, makes a discontinuity at each batch.

The table has a Go viewer's seconds without audio and without video, in 36 s, from one run on real processes.

| Batches | Release 5468474 | Before | Now |
|---|--:|--:|--:|
| 2 s | 0.8, 30.2 | 10.8, 10.9 | 0.7, 0.8 |
| 2 s, with 500 ms of jitter | 10.3, 26.8 | 17.4, 19.9 | 0.5, 0.6 |
| 2 s, one track after the other | 0.7, 35.4 | 12.3, 12.5 | 0.5, 0.6 |
| 4 s | 28.4, 35.0 | 30.9, 34.6 | 5.5, 5.7 |
| 6 s | 32.1, 36.0 | 32.3, 34.6 | 18.2, 19.9 |

**Cost.** A batch's last frame is dated and sent up to 3 s after its write, and `Finish` waits for it. A writer that stalls twice in a row is paced too, for up to a minute.

**Unchanged.** After a single stall, viewers hold until the writer has caught up: 10.1 s for a stall of 5 s at 1.7 times real time. That release resumed after 4.5 s, but served the queue as if it were live.

**Tests.** `TestBatchesAreSentInRealTimeAndWithoutAge`, `TestPacingEndsWithoutADiscontinuityAfterTheLastBatch`, `TestPacedFramesPrecedeFinishAndAreNotLate`.

**Open.** If only audio is written in batches of 4 s, beside steady video, the origin discards 47 audio frames on real processes. `TestAudioInLongBatchesBesideSteadyVideoLosesNoFrame` is an expected failure that discards the same number. It has batches of 4.1 s, because exactly 4 s loses no frame in simulated time. `TestAudioInShortBatchesBesideSteadyVideoLosesNoFrame` is its control.

**Closed.** Only the first batch lost frames: a track's first frame was never taken for a buffered one, which gave two false discontinuities. A frame is now dated by [when the earliest track reached it](../track-clock.md). Batches of 4.1, 7 and 13 s lose no frame, and the test is an ordinary one.
