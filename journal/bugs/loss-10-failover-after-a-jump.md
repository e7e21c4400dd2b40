# LOSS-10, LOSS-11: a failover after a jump in a backlog lost or repeated frames

**Found by** the hosts fixer, a model, in sweeps of the cutter's simulation. A backward jump of under 1.5 s lost its length. A stall where an encoder follows a burst lost up to 11 s, or gave live entries a capture time 4 s in the future.

**Cause.** An origin shifts the frames after a jump by an amount that it derives from the frames before it. Those are acknowledged, so a new origin had to estimate the shift from the capture times of entries, and built other parts.

**Fix.** An entry states each change of a track's shift, with the frame's number and the host's capture offset. A late part with such frames, and the part before it, is appended only once that entry is saved. A new origin therefore has either the change or the frames that caused it. Hold entries also state the host's capture offset while it differs from their own after a burst.

A jump that is shorter than a track's frame interval now applies to that track as soon as another one shows it.

| Sweep | Cases | Failed before | Fail now |
|---|--:|--:|--:|
| A stall near the change of encoder, and a failover | 400, then 1,500 | 140 of 400 | 1 of 1,500 |
| A jump, a stall, a lag, and in 80% a failover | 3,000 | 229 | 23 |

**Cost.** Those late parts are saved up to one entry later. `OriginState` has tagged extensions, which earlier releases read as lags that the next element overwrites.

A [later fix](loss-10-late-parts-after-a-failover.md) covers more of these cases. A show that has timed out gets no entries, so its shifts are still estimated.

**Tests.** `TestFailoverAfterASmallBackwardJumpInABacklogLosesNoFrame`, `TestFailoverAfterAJumpOfAnyLengthInABacklogLosesNoFrame`, `TestFailoverAfterAStallAtTheEndOfABurstLosesNoFrame`, `TestFailoverAfterAStallAroundTheEndOfABurstLosesNoFrame`.
