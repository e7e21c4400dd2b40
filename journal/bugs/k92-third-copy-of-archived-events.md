# K92: a test of the event archive failed by chance

**Found by** repeated runs of the suite. `TestArchiveIsReadAfterTheRetentionIsLengthened` failed in about 1 of 100 runs on busy cores.

**Cause.** The test stores an event on two replicas and required a read to return exactly two copies. The third replica's repair at its start can copy the event first. A build that printed the count showed three copies in each of six failures.

**Fix.** The test accepts the third copy. It still fails with fewer than two.
