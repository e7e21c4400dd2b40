# LIVE-38: a Go viewer that waited for a show played 5 s of audio without video

**Found by** the record tester, a model, as part of LIVE-18: 2 or 3 of 72 joins, with hosts whose video lags their audio by 300 to 500 ms.

**Cause.** The first audio waits for live video until 1.9 s after `Run`, or for 300 ms. A viewer that has waited for the show has only the 300 ms. It then started at the delay of the audio alone, and every picture arrived behind the playhead. Late video raised the delay only after 4 s.

**Fix.** A join that has video, but no sample of its age, starts like one on a slow link: at the oldest audio within the largest target, and with late video raising the delay. The browser player already did so.

| Option | Result in a mock with lags of 150 to 500 ms |
|---|---|
| Count video as live once a chunked part ends with the newest entry | Still 1.9 s without video when the join's keyframe was late |
| Start at the newest position that has 180 ms of video after it | 3 s without video in 2 of 2,160 joins, which had one picture |
| Start at the oldest audio (chosen) | No failure in 5,400 joins |

**Cost.** Such a join starts with the age of its keyframe, and then catches up.

**Tests.** `TestViewerWhoWaitedForTheShowPlaysVideoThatLagsItsAudio`, and its counterpart in `player/test/streaming.test.ts`, which passed before. The case has 0 violations in 72 joins.
