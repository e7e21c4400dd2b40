# LOSS-3: with a short retention, a repeated bid is saved again

**Found by** the history tester, a model. With `retention: 20s`, a repeat 30 s after the first request and a failover made a second event.

**Cause.** A new origin learns the recent IDs from the log, which no longer has them. The default retention of an hour is not affected.

**Fix.** With a retention under five minutes, a majority of the replicas also writes each entry's events to a file in `data_dir/events` before the 201, and removes it when the IDs expire. A new origin reads these once. It asks every regional node, since any may have been a replica. Answering 503 was rejected: it would refuse every bid with an `id` for minutes after each change of origin.

**Cost,** only with such a retention. A bid takes one more round trip and flush. A new origin answers 503 to an unknown `id` while regional nodes in two regions are silent. Nodes of an earlier release keep no files, so the bug remains during an upgrade.

**Tests.** `TestEventIDOutlivesAShortRetention`, `TestArchiveHasAnEventUntilItsIDExpiresOrItsChannelIsDeleted`.

**Repair.** The core checking tester, a model, replaced the disks in turn and got a second event, because nothing copied the files. A replica now copies them at its start and when it joins a channel. Test: `TestArchivedEventIsCopiedToAnEmptyDiskAndToANewReplica`.

**A node was ready before it had the files.** A tester, a model, replaced three disks in turn, each after the previous node was ready, and 7 of 681 repeated IDs got a different event. `/readyz` and `healthy` now wait for the copy from every node that answers. Until a restarted node has copied from every holder of the channel, or has run for five minutes, a new origin counts it like a silent one.

**A corrupt file stopped the repair.** It failed the node's whole list, and that error cancelled the copy of the other channels. The list now has the intact files, and a second call names the damaged ones. An unknown `id` gets 503 while one of those has no intact copy. A scrub reads at most 500 files a second, and has a damaged one copied again.

**A regression.** The core checking tester, a model, restarted a replica 30 s after a site's loss, and every bid with an ID got 503. The remaining replicas now copy from each other once the third has been silent for 5 s. A node whose log has caught up without the silent one therefore does not need its archive either. [WRONG-24](wrong-24-repeated-bid-after-a-loss.md) covers a second disk loss before that copy ends.

**Cost.** With such a retention, a replica that goes silent before a restarted one has copied from it gives unknown IDs 503 at a new origin, until it returns or for five minutes. A new origin's first check of an ID takes one more round trip.

**Tests.** `event_archive_repair_test.go`.
