# WRONG-24: a repeated bid was saved twice after its ID was lost

**Found by** a model, by reading, and by the operator tester, a model (the last two rows). On a cluster with three rolled-back disks, 5 of 5 repeated IDs made a second event. None does now.

| Trigger | Cause | Fix |
|---|---|---|
| Every copy of some recent entries is lost | The origin checked only the first record of its scan, and compared only sessions | It checks every pair of records for a hole in the indexes or in the host's frame numbers. An unknown `id` then gets 503 |
| With a `retention` under 310 s, a second disk is lost before the survivors have copied each other | A restarted node assumed that the copy had finished | Each node records which copies it finished after a loss, and tells the restarted one. Without that, the archive is incomplete. The write to the third replica is no longer cancelled |
| A request arrives before the new generation's first entry, which is the evidence | Its read of the log was cached for five minutes | The origin reads again after that entry, and accepts no event before it |
| A restart changes `retention` across 310 s | The archive followed only the current setting | A node with a short retention archives its entries' events before it expires them. A node reads the archives for as long as it has an `events` directory |
| The same, onto empty disks | A node with a long retention copied nothing | It copies once from each peer that still has an archive. `/readyz` does not wait for that |

**Cost.** After such a loss, an unknown `id` gets 503 for five minutes. That includes a restore through which a native host continues, and an outage in which a host without audio overflows its backlog's size limit. With a short retention, a node reads each entry once more. `ingest.DescribeArchive` has two new fields.

**Tests.** `lost_entries_test.go`, `retention_change_test.go` and `TestArchiveIsIncompleteIfADiskIsLostBeforeItsEventsAreCopied`.

## What remains

An ID is saved again if every copy of it is lost, which is beyond the fault model, and the log has no evidence of that:

- The host starts a new session, or had no frame acknowledged in the lost entries. Three old disks are then identical to three intact ones of a cluster that stopped earlier. A 503 in both would refuse every ID for five minutes after each cold start.
- `retention` is under five minutes, and the evidence has expired.

This is now part of the [fault model](../../docs/guarantees.md#event-ids). The second event has a [sequence](../event-sequence.md) that no lost one had: `TestRollbackOfEveryDiskBeforeANewSessionReusesNoEventSequence`.

A later review found no fix either, and built none. Whatever shows the loss must be outside the three disks, and be written before each 201. The registry or a fourth node would then be on the path of every bid, which must work without them. A periodic record misses the last bids, which are the ones that get repeated.

Two tests prove it. `TestEventIDIsNotTakenForUnknownAfterARollbackOfEveryDiskBeforeANewSession` and `TestRollbackOfEveryDiskBeforeANewSessionReusesNoEventSequence` build the same log, which is also that of a cold start. The first requires a refusal and the second an acceptance, so no function of the log passes both.
