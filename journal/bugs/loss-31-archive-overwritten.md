# LOSS-31: the archive was overwritten with less

**Found by** the record, archive, operations and follow-up testers, all models. A partition of 12 s removed a show's closing bids from its playlists. A restore, a lost site that returned and a test of a backup replaced segments that were the only copy.

**Cause.** After a conflict, the uploader fetched the file's version and wrote over it, without reading it.

**Fix.** A file is replaced only by a superset of it, a catalog takes from the source files what its log lacks, and a show that two logs continue is split. Complete shows are verified, which repairs what 5237dcef truncated, also for deleted channels. [The decision](../archive-only-grows.md) has the options and the cost.

On a real cluster, a restore by 5237dcef left 6 of 40 archived bids listed. After the upgrade the recording had 38. The other two were in the segment that it had overwritten, which is now a gap.

The review's lead of a rebuilt cluster with an old prefix was real by reading: the list of shows moved the catalog past its own log. Shows of another log now stay in the list and out of the catalog.

**Tests.** `TestArchiveHasEveryFrameAfterFaults`, `TestRestoreKeepsWhatTheArchiveHas`, `TestTwoClustersShareAnArchive`, `TestPlaylistsThatAnEarlierReleaseTruncatedAreRepaired`, `TestSegmentsThatARestoreByAnEarlierReleaseLeftUnlistedAreRepaired`, `TestRebuiltClusterKeepsItsShowsApartFromThoseInTheArchive` and `TestBucketWithoutConditionalWritesKeepsAnUnexpectedFile`.
