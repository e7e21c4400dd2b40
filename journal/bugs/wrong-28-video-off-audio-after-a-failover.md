# WRONG-28: after a failover, new frames got positions that viewers had passed

**Found by** the checker in `regional-degradation`, and reproduced by the limits tester and the record tester, both models. Video played 3.7 s off its audio, audio frames arrived twice, and about 175 were skipped without a signal.

**Causes.**
1. Edges released chunks up to 1 s beyond the saved entries. A new origin assumed 428 ms, and only when a host resumed over 3.5 s ahead. The jump of a hold and a new session ignored the chunks. The last old picture then played beside the new audio.
2. The players told copies apart by position. At 15 fps the cuts could stay up to 45 ms off the frames for good, so a part and its chunks disagreed.

**How it arises with `release: saved`.** Those testers showed it only with `immediate`. The core tester, a model, later showed it with `saved` on real processes, for a new session whose audio lags by 300 ms: 2 of 2 runs, and 0 of 2 with the fix. A chunk is saved in the chunk log, independently of entries, so saved chunks also run ahead whenever entries are late and chunks are not. `TestReleasedPositionBelongsToOneFrame` stalls the origin's entries for up to 1.5 s before it crashes, and delays the election and the host by up to 6 s each. With the origin of 5237dcef, of 1,000 seeds:

| New mapping inside released chunks | `saved` | `immediate` |
|---|--:|--:|
| Same session, entries stalled | 30 | 14 |
| Same session, no stall | 0 | 0 |
| New session, entries stalled | 69 | 42 |
| New session, no stall | 48 | 28 |

In 29 of the 30, entries had stalled for 0.63 s or more. The overlap was up to 0.79 s. So with one session it takes late entries, and then a gap of 3.5 s until the next origin has the host. That gap is the size of the misalignment, which matches the 3.4 s of `regional-degradation`. Its collapse supplies both conditions: origin starts were seconds late, and entries wait for the slowest track, the part log and a reference's chunks, while a chunk waits only for its own flush. That last link is an inference. No trace of that scenario shows the lead of its chunks.

A first version of the test dropped only an entry's first proposal. Its retry arrived 330 ms later, and only 2 of 1,000 seeds failed with `saved` and one session.

**Fix.**
- `IndexEntry.FindChunkLimit` is the one rule: a chunk ends within 1 s of the newest saved entry, and none follows a hold. Edges release by it. A new origin holds up to it in `anchorSession`, which every new offset passes, and before a hold leaves out time. The capture times of those holds do not pass the next frame's.
- Push entries state the frame numbers of their parts, and both players remove copies by session and number. Positions still decide for filler, for LL-HLS and for edges of earlier releases.
- If no frame gives a legal part length, the cut moves 14 to 18 ms towards one, until it is there. A cut at the next keyframe was rejected by reading: it starts a segment with a part below 85% of the target, which LL-HLS forbids.

Reading the chunks' end from the chunk logs was rejected too. With `immediate`, the lost origin may be the only replica that had them.

**Cost.** A new session or a jump within 1 s of the inherited timeline follows up to 1.2 s of hold, where it had none or 0.6 s. Stock players can be that much later, and the show is `reconnecting` for those entries. With real processes, a crash of the origin and its host, and a new host 0, 0.3, 0.7 and 1.2 s later, a Go viewer held for 0.98, 1.31, 1.70 and 1.54 s, against 0.32, 0.61, 1.01 and 1.53 s with 5237dcef (means of two runs). Its delay rose to 1.35 s and was back within 6 s. In the last case it skips the holds. A player that always skipped holds once later audio has arrived would avoid this cost. A push entry grows by 1 to 5 bytes for each track. An edge of 5237dcef can release one chunk beyond the limit.

**Tests.** `TestReleasedPositionBelongsToOneFrame` (231 of 1,000 seeds before, 0 after), `TestCutsReturnToFramesWhenVideoStartsBetweenTwoCuts` (11 of 60 cases before), `TestFramesOfOverlappingResponsesAreReportedOnce` (106 of 200 seeds without the numbers in entries) and `player/test/frame-identity.test.ts`.
