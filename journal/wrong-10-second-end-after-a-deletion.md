# WRONG-10: a show got a second `channel.ended`

**Found by** the operator tester, a model. A replica was down from within a show until after its end and the channel's deletion. It then posted an end with another `Webhook-Id`.

**Cause.** It judged by its own outbox, and the other replicas had forgotten the channel.

**Fix.** A replica asks the others before it reports a deletion, and they keep a deleted channel's last notification for an hour. An older deletion ends no show. A replica that reaches none of the channel's other replicas of that time still posts the end.

**Cost.** That end is posted one round trip later, and not at all if every replica is down for the hour after the deletion.

**Test.** `TestReplicaThatMissedTheEndReportsNoDeletion`.
