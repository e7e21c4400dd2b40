# WRONG-6: a part that two old disks had lost answered 404

**Found by** the author of the [LOSS-9 fix](loss-9-disk-loss-and-restart.md), a model, as a case that it left open.

**Cause.** Two replicas that restart together may both be on old disks, which is why they seal the stream. They still vouched that they had never held a slot.

**Fix.** In a sealed stream, the absence of a slot is unproven, and the reader reports it as lost. That ends for a slot that the replica has expired, and for all of them one retention after the seal. It needs no list of lost slots, so it also holds after a further restart.

**Cost.** Two intact disks look like two old ones. So for one retention after a restart of two replicas, a part that the sealed generation never had answers 503, and not 404. So can one that expired before the restart. Recordings are unchanged. A reader of an earlier version gets the earlier answer.

**Tests.** `TestPartsThatTwoOldDisksHaveLostAreNotDenied`, `TestSealedGenerationDeniesAPartOneRetentionAfterTheSeal`.
