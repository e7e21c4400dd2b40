# LOSS-15: a backup taken while replicas moved restored no recordings

**Found by** a tester, a model, with drains during a live backup.

**Cause.** The part logs are copied before the registry. If the replicas move in between, the restored registry lists nodes whose copies are older than their seats. They sealed the stream and reported it as empty and healthy. The nodes with the history were never asked.

**Rejected by reasoning.** Copying the registry first makes it older than the promises on the disks, which then refuse its replica sets. Listing every past replica in the registry would not help existing backups.

**Fix.** The replicas of a sealed stream whose set has ever changed copy from every regional node. One whose disk is older than the set answers "unknown" until all have answered, also for the range of a recording. Replacements run in turn, so if two copies of a history are incomplete, at least one of them is older than the set.

**Cost.** After a restart of the cluster, each replica of such a stream sends one request to each other regional node. Two replicas on empty or old disks stay `repairing` while any regional node is silent and not removed.

**A regression.** The core tester, a model, found that an idle channel's promise expires with its segment, so an intact disk looked outdated, and one dead node made recordings 503. Replicas now write that record again ten times in a retention period.

**Tests.** `TestBackupRestoresAfterEveryReplicaHasMoved` and `internal/replication/search_test.go`.

**Still open: a stopped node can be removed.** A node whose history the restored registry does not list reports that itself, so `DELETE /v1/nodes/{name}` answers 409 only while the node is reachable. A tester, a model, stopped three such draining nodes after a restore. Each removal got 204, and 12 of 12 recordings answered 404 until the nodes were registered again. No fix has been tried. Test: `TestStoppedNodeWithUnlistedHistoryCannotBeRemoved`, an expected failure, which stubs the node's report and runs no restore.
