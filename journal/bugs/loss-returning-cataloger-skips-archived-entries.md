# A returning cataloger replaced the archive with gaps

**Found by** the tester, a model. After a partition or a pause of the cataloger that outlasted `retention`, the archive, the replay and the recording lacked up to 3,839 of 15,817 acknowledged frames, in 4 of 5 runs.

**Cause.** The successor had archived the entries, so its replicas expired them. The first node had stayed the cataloger in its own view, and did not compare catalogs again. Its scan skipped the expired entries, its catalog thus had the later position and won the merge, and it wrote its own files.

**Fix.** A scan reports each gap, also at the end of the log. Before the catalog passes one, it is compared with that of every replica that is not silent. Entries expire only after a replica's disk has a catalog with them, so that comparison closes the gap. A cataloger also compares after it has been cut off, and before it ends the show of a deleted channel, which has no scan. Two runs of the tester's partition and one of its pause then lost nothing.

**Test.** `TestReturningCatalogerSkipsNoEntryThatItsSuccessorHas`.
