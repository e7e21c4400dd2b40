# LOSS-10, LOSS-11: a new origin built other late parts than its predecessor (partly fixed)

**Found by** the hosts fixers, models, in sweeps of the cutter's simulation. A failover during a backlog lost or repeated frames, or reported saved ones as discarded. None of these cases was shown on real processes.

| Cause | Fix |
|---|---|
| The first resent audio frame was rounded to its nearest position, whereas the earlier origin had continued from the frame before it. Clock drift or jitter sufficed | Slots are acknowledged whole, so that frame starts the nearest open slot |
| A jump after a burst was compared with the capture times of entries | It is compared with the resent frame before it, as on the earlier origin |
| A resent frame from before a jump recorded its shift of 0 as the newest one, which misled a third origin | Only a later frame changes the recorded shift |
| A saved video part took one more small picture, because its size limit ignored the frames' headers | The limit counts them |

| Sweep | Cases | Failed before | Fail now |
|---|--:|--:|--:|
| Audio with drift or jitter, a stall and a failover | 1,000 | 55 | 0 |
| A stall near a change of encoder after a burst, and a failover | 4,000 | 1 | 0 |
| A jump, a stall, a lag, and up to two failovers: a lost or repeated frame, or a wrong acknowledgement | 8,000 | 59 | 11 |
| The same: a misdated frame, or a missing repeat of a picture | 8,000 | 75 | 72 |

**Failed attempts.** Continuing a jump at the end of the started slot fixed one burst and broke another. Moving every frame after a gap to a slot's start lost audio in a new generation, whose slots have other boundaries.

**Open.** All 11 cases have a backward jump of under 1.2 s, and 10 have two failovers within 1.5 s. They lose up to 1.1 s of audio. In the two that were traced, the new origin's first audio frame was the first after the jump. It had no earlier frame to compare with, and a change of the capture offset under 1.5 s can be jitter. In 69 cases an entry's capture time is over one part after that of a frame in it.

**Tests.** `TestFailoverInABacklogOfAudioWithDriftOrJitterLosesNoFrame`, `TestFailoverInTheLastSlotOfABurstLosesNoFrame`, `TestTwoFailoversAfterAJumpInABacklogLoseNoFrame`, `TestFailoverInABacklogOfAudioBetweenTwoGridPositionsLosesNoFrame`. Expected to fail: `TestFailoverAtTheFirstFrameAfterASmallBackwardJumpLosesNoFrame`.
