# WRONG-10: `channel.ended` was never posted

**Found by** the API tester and the operator tester, both models, and in the project's own documents.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A live channel is deleted and created again | A poll looked only at the latest notification, and a settled one dropped all before it | The deletion is reported on the directory's update, from `last_deletion`. Each generation is settled on its own | `TestDeletionIsReportedAfterTheNextChannelHasGoneLive`, `TestLaterGenerationDoesNotSettleAnEarlierOne` |
| All replicas are replaced during a show | A new replica got the outbox only with a pending notification | It asks the others after each change of the record | `TestReplicaThatMissedTheStartReportsTheDeletion` |
| Three crashes before a save, or a restore | Only channels in the outbox were checked | Every stored channel is compared with its log, and the last 10 s of a generation without an origin are replayed | `TestChangesOfLostOutboxesAreRecoveredFromTheLog` |
| The webhook was just set | A stale directory had no target, or the old one | The registry is read before a post. "No target" needs its confirmation | `TestConfirmedTargetAppliesOnANodeWithAStaleDirectory` |
| Only the origin cannot reach the receiver | It told the others that it was delivering | A node whose attempt failed lets them take over, before it discards anything | `TestReplicaDeliversWhatTheOriginCannot` |
| A restore reuses an index | `Webhook-Id` had only the channel, type and index | It also has the time of the entry or the deletion | `TestAnotherShowAtTheSameIndexHasAnotherWebhookID` |

The time of an interruption differs between replicas, so it could not go into the ID. The time of its cause does not.

**Cost.** A post waits for one read of the registry, which concurrent posts share, and for up to 3 s in each 10 s while the registry is down. All three replicas retry a failing receiver. The outbox has two new fields. During a rolling upgrade, an old and a new node can repeat one change under two IDs. A restore repeats the changes of the backup's last seconds.
