# HANG-11: a replaced disk filled up

**Found by** the storage tester, a model. A new disk with 20% more than the documented size was full after its repair, and the next site loss stopped all video.

**Causes.** A node on an empty disk could not prove any part's age, and kept everything for one retention. And repair writes old parts into the same segments as live ones, which are deleted only as a whole. Fixing the first alone left the disk as full.

**Fix.** For one retention after a start, a node asks its peers which cutoff their monotonic clocks prove, and applies the earliest to the time before its start. Above 75% of its capacity, it rewrites segments without their expired frames. The format is unchanged.

**Cost.** While space is short after a repair, a mixed segment is rewritten up to ten times.

**Tests.** `TestNodeOnAnEmptyDiskExpiresPartsWithItsPeers`, `TestPeerProvesTheAgeOfPartsAfterADowntimeOrOnAnEmptyDisk`, `TestExpiredCopiesAmongLivePartsDoNotFillTheDisk`.

**Still open.** An entry's time never decreases along a stream, so after cluster time was ahead, the channel's later parts expire late by that error. Expiry works on a prefix of the indexes and would have to work on single slots. `TestPartsAfterATransientClockStepExpireOnTime`.
