# LOSS-34: a deleted channel's show was never archived

**Found by** the archive and operations testers, both models, with a deletion during an outage of the store.

| Then | Cause | Fix |
|---|---|---|
| Replicas were drained | The drain did not count the show, and a sole replica did not upload | The drain waits for the archive and the webhook, and any replica uploads |
| The first replica got an empty disk | The others left the work to it | They ask it for progress, send it the catalog and take over |
| The ID was created and deleted again | The tombstone named other replicas | The catalog's file keeps the channel's own last record |
| The receiver was down for 10 minutes | The catalog was removed before its webhook | It stays until then |
| The replicas were down at the deletion, before a checkpoint (found by reading) | A start skipped tombstones | It takes those whose entries the disk has |

**Cost.** A drain can wait for up to 24 hours for a receiver that is down. A deleted channel's catalog stays for as long as its parts.

**Tests.** `TestDeletedChannelKeepsItsReplicasUntilItIsArchivedAndReported`, `TestChannelThatIsDeletedWhileItsReplicasAreStoppedIsArchived` and `TestNoReplicaDecidesForTheOthers`.
