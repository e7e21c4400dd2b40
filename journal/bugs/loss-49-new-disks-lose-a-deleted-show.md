# LOSS-49: three new disks in turn lost a deleted channel's show

**Found by** the operator tester, a model. The store was down, a channel was deleted, and its replicas got new disks in turn, each after the last had reported `healthy`. The show was then archived as ended, with none of its 447 pictures.

**Cause.** A tombstone removes a channel's streams from replication. The archive reads the rest from the disks, but nothing repaired those slots or reported that they were missing. A new disk also asked only the peers of existing channels for their catalogs.

**Fix.** Each replica of a deleted channel compares the slots that the remaining uploads need with each peer, by their hashes, and writes those that it lacks to its part log. The channel counts as a `repairing` stream until every peer has answered. A new disk also asks the other replicas of deleted channels for their catalogs.

The first version copied only what the catalog named. One of 400 seeds replaced a disk before any catalog had the last entries, and lost them. A replica therefore also copies the entries after its catalog's end.

| Option | Why not |
|---|---|
| Keep the channel marked as `deleting`, and so replicated, until it is archived | Its ID could not be used again while the store is down. A forced tombstone would bring the bug back |
| Only report the missing copy | An operator could not replace a failing disk while the store is down |
| Keep the copies in files beside the catalogs | They would need their own expiry and space limit |

**Cost.** One more call between nodes, `shows.export_deleted.v1`. A deleted channel that has had a show counts as `repairing` for a few seconds, or while a peer is silent and the store is down. A peer of release 5237dcef sends no slots. A removed replica is not replaced.

**Result.** The tester's case now archives 445 of 445 pictures and 695 of 695 audio frames.

**Tests.** `TestShowsOfADeletedChannelOutlastNewDisks` (seeded), `TestCopyOfADeletedChannelCountsAsARepairWhileAPeerIsSilent` and `TestImportOfADeletedSlotKeepsTheHighestEpochThroughARestart`.
