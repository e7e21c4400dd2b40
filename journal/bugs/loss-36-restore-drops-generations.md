# LOSS-36: a restore dropped generations that the disks had

**Found by** the operations tester, a model. A recording had 4 of 14 bids after the restore of a deleted channel, or after a second restore. An expired recording did not come back with its parts.

**Cause.** The restore took the replica sets of one copy of the registry, and none from a tombstone. No single copy has them all: retention drops old generations, and a restore drops later ones.

**Fix.** `mergeReplicaSets` unites the generations of the backup, of every regional directory and of the directories that earlier restores replaced. The first generation identifies a channel. A channel that is created again keeps the sets of up to four deleted ones that had several generations. An expired set whose nodes are gone gets the present replicas, which search for its history.

**Rejected.** Deriving a deleted channel's generations from `last_deletion` cannot tell them from those of a channel in between, and would show one channel's recording as another's.

**Cost.** The record has the optional field `deleted_histories`, which a node of 5237dcef drops when it changes that record. A restore without any regional directory still knows only the backup's generations, and a later one with them gets the others back.

**Tests.** The seeded `TestNoSequenceOfRestoresLosesAGeneration` failed in its first run before the fix. `TestReplacedDirectoryLocatesTheGenerationsThatARestoreDropped`, `TestExpiredGenerationOfRemovedNodesGetsThePresentReplicas`.
