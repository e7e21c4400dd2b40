# WRONG-45: video that was unsaved at a deletion was reported as expired

**Found by** the operator tester, a model. A channel was deleted while full disks refused its video. Its archive had gaps with the cause `expired`, which raised the counter of the alert `LivedgeArchiveHasGaps`.

**Cause.** The read of a deleted channel called every slot that no disk had removed.

**Fix.** A part whose entry is on a disk, and is not before the node's expiry cutoff, was never saved. The gap has the cause `not_saved`.

**Cost.** One more read of the entry for each absent part.

**Result.** The tester's case had 2 expired segments, and now has none.

**Test.** `TestVideoThatADeletedChannelLacksHasItsTrueCause`.
