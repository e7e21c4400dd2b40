# WRONG-38: two wrong audio timestamps were taken for a gap

**Found by** `TestShortRunsOfWrongTimestampsChangeNothing` at the seed 83561, which CI does not use. The test was right: the audio was 65 ms late for 1.2 s, until the video was moved as well.

**Cause.** Two consecutive timestamps were 67 and 307 ms ahead, and the first frame arrived late enough to follow a gap. Any next frame whose error did not fall confirmed that gap, although an error of 307 ms is no evidence for one of 67 ms.

**Fix.** If the second error exceeds the first by over half a frame, the third frame decides. There is no gap if its timestamp is the predicted one. Otherwise, or after 100 ms without it, both frames are treated as before.

| Seeded shows that fail | Before | After |
|---|--:|--:|
| 2,000 with audio errors of up to 40 ms | 0 | 0 |
| 2,000 with up to 150 ms | 23 | 9 |
| 2,000 with up to 500 ms | 7 | 0 |
| 25 runs of 150 draws, of each of nine property tests | 3 | 1 |

Every show that fails after the fix also failed before it. The last one is [another bug](wrong-38-two-early-pictures.md).

| Option | Why not |
|---|---|
| No gap if the second timestamp is implausible | Rejected on paper: a real gap before a step of the timestamps would be lost |
| The third frame decides every gap | Not built. It would delay the audio after each real gap by one more frame |

**Cost.** Two frames with rising errors wait for the next one, within the existing limit of 100 ms.

**Still open.** Two timestamps that are ahead by about the same amount, and whose first frame is late by half of it, are still taken for a gap.

**Tests.** `TestTwoAudioTimestampsWithRisingErrorsAreNoGap`, and the expected failure `TestTwoAudioTimestampsWithEqualErrorsAreNoGap`.
