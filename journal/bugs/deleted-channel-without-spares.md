# A deleted channel's unarchived show was lost with its replicas

**Found by** the operator tester, a model, by reading. On real processes, a channel was deleted during a store outage, and its three replicas were killed 45 s apart beside three idle regional nodes. The archive never got the show. It did if the channel was kept.

**Cause.** The registry replaces no replica of a deleted channel. Only a node that returned under the same name copied its slots.

**Fix.** The cataloger of a deleted channel with pending uploads or webhooks invites a spare once a replica has been silent for 20 s. The spare uses the existing copy of deleted slots. It adds itself to the known record, which the replicas exchange, only after it has the slots of two replicas. An empty spare that counted as a replica at once could confirm that a slot is absent, and the archive would get a gap.

**Wrong guess.** The first version tied the spares to the time of the deletion. A replica never sees that time if the ID is reused at once, so the seeded test failed. They are now tied to the last generation.

**Cost.** The call `shows.invite_spare.v1` and the optional field `spares` of the known record. A spare holds back its expiry like a replica.

**Limits.** A spare needs two replicas that answer and run this release. `livedge status` does not count a deleted channel's missing replica on a cluster without a spare.

**Tests.** `TestShowsOfADeletedChannelOutlastItsReplicas` fails without the fix. `TestSparesOfADeletedChannelArchiveNoGap` stops nodes at any point of the copy.

On real processes, the archive got the show in 3 of 3 runs, two of them with a reused ID. Only the last run had the final version. Without the fix it lacked the show in 2 of 2.
