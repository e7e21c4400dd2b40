# HANG-27: a third restore stopped a channel

**Found by** the operations tester, a model. The host never went live, while every node was ready.

**Cause.** Each restore added its generation floor to a set's version. The disks had the sum of the earlier floors, which exceeded the backup's version plus the new floor, so they ignored the set.

**Fix.** The floor is the version's high bits. It rises with each restore, also without a regional directory, and exceeds the sums that 5237dcef wrote.

**Cost.** Restored versions are large numbers, below 2^53.

**Test.** `TestNoSequenceOfRestoresLosesAGeneration`.
