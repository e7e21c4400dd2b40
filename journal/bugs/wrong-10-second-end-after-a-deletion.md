# WRONG-10: a show got a second `channel.ended`

**Found by** the operator tester, a model. A replica was down from within a show until after its end and the channel's deletion. It then posted an end with another `Webhook-Id`.

**Cause.** It judged by its own outbox, and the other replicas had forgotten the channel.

**Fix.** A replica asks the others before it reports a deletion, and they keep a deleted channel's last notification for an hour. An older deletion ends no show.

**Cost.** That end is posted one round trip later, and not at all if every replica is down for the hour after the deletion.

**Test.** `TestReplicaThatMissedTheEndReportsNoDeletion`.

**A mistake in the first version.** After a recent deletion, a replaced replica also kept the notifications of the next channel with that ID, and could end its show later. It may be the second end that the tester saw once more, in a partition. Test: `TestReplacedReplicaForgetsTheShowOfARecreatedChannel`.

**A lone replica** still posted the end, because it asked the others only once. It now waits until one answers or all are removed. The deletion's record names them, since the next channel of that ID can have other replicas. While two replicas are down the end is therefore delayed, as is the confirmation of the `DELETE`, and after an hour it is omitted. Tests: `TestLoneReplicaThatMissedTheEndReportsNoDeletion` and `TestLoneReplicaReportsADeletionOnceAnotherReturns`.
