# LOSS-3: with a short retention, a repeated bid is saved again

**Found by** the history tester, a model. With `retention: 20s`, a repeat 30 s after the first request and a failover made a second event.

**Cause.** A new origin learns the recent IDs from the log, which no longer has them. The default retention of an hour is not affected.

**Fix.** With a retention under five minutes, a majority of the replicas also writes each entry's events to a file in `data_dir/events` before the 201, and removes it when the IDs expire. A new origin reads these once. It asks every regional node, since any may have been a replica. Answering 503 was rejected: it would refuse every bid with an `id` for minutes after each change of origin.

**Cost,** only with such a retention. A bid takes one more round trip and flush. A new origin answers 503 to an unknown `id` while regional nodes in two regions are silent. Nodes of an earlier release keep no files, so the bug remains during an upgrade.

**Tests.** `TestEventIDOutlivesAShortRetention`, `TestArchiveHasAnEventUntilItsIDExpiresOrItsChannelIsDeleted`.

**Repair.** The core checking tester, a model, replaced the disks in turn and got a second event, because nothing copied the files. A replica now copies them at its start and when it joins a channel. Test: `TestArchivedEventIsCopiedToAnEmptyDiskAndToANewReplica`.

**Still open: a node is ready before it has the files.** `healthy` and `/readyz` do not wait for the copy. A tester, a model, replaced three disks in turn, each after the previous node was ready, and 7 of 681 repeated IDs got a different event. No fix has been tried. Test: `TestNodeOnAnEmptyDiskIsReadyOnlyAfterCopyingTheEventArchive`, an expected failure.
