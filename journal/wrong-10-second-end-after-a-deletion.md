# WRONG-10: a show got a second `channel.ended`

**Found by** the operator tester, a model. A replica was down from within a show until after its end and the channel's deletion. It then posted an end with another `Webhook-Id`.

**Cause.** It judged by its own outbox, and the other replicas had forgotten the channel.

**Fix.** A replica asks the others before it reports a deletion, and they keep a deleted channel's last notification for an hour. An older deletion ends no show.

**Cost.** That end is posted one round trip later, and not at all if every replica is down for the hour after the deletion.

**Test.** `TestReplicaThatMissedTheEndReportsNoDeletion`.

**A mistake in the first version.** After a recent deletion, a replaced replica also kept the notifications of the next channel with that ID, and could end its show later. It may be the second end that the tester saw once more, in a partition. Test: `TestReplacedReplicaForgetsTheShowOfARecreatedChannel`.

**Open.** A replica that reaches none of the others still posts the end. It cannot tell whether they have posted one, and to wait for them could lose the only end. Expected to fail: `TestLoneReplicaThatMissedTheEndReportsNoDeletion`.
