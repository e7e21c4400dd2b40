# LOSS-15: a backup taken while replicas moved restored no recordings

**Found by** a tester, a model, with drains during a live backup.

**Cause.** The part logs are copied before the registry. If the replicas move in between, the restored registry lists nodes whose copies are older than their seats. They sealed the stream and reported it as empty and healthy. The nodes with the history were never asked.

**Rejected by reasoning.** Copying the registry first makes it older than the promises on the disks, which then refuse its replica sets. Listing every past replica in the registry would not help existing backups.

**Fix.** The replicas of a sealed stream whose set has ever changed copy from every regional node. One whose disk is older than the set answers "unknown" until all have answered, also for the range of a recording. Replacements run in turn, so if two copies of a history are incomplete, at least one of them is older than the set.

**Cost.** After a restart of the cluster, each replica of such a stream sends one request to each other regional node. Two replicas on empty or old disks stay `repairing` while any regional node is silent and not removed.

**A regression.** The core tester, a model, found that an idle channel's promise expires with its segment, so an intact disk looked outdated, and one dead node made recordings 503. Replicas now write that record again ten times in a retention period.

**Tests.** `TestBackupRestoresAfterEveryReplicaHasMoved` and `internal/storage/replication/search_test.go`.

## A stopped node could be removed

**Found by** a tester, a model, who stopped three draining nodes after such a restore. Each removal got 204, and 12 of 12 recordings answered 404.

**Cause.** Only the node itself reported history that the registry does not list, and an unreachable node counted as having none.

**Fix.** Before it removes an unreachable regional node, the API asks the replicas of every changed set that does not list the node. It answers 409 if one is searching, or if fewer than two answer. Storing the node's report in the registry was rejected, because a node that has not started since the restore has made none.

**Cost.** Three calls for each changed set. The removal was also what ended the search for a node whose disk is gone, so that case now needs `disk_lost=true`.

**Tests.** `TestStoppedNodeWithUnlistedHistoryCannotBeRemoved`, which now has a moved channel and running replicas in place of a deleted channel, and `TestStoppedNodeCanBeRemovedAfterTheSearch`.
