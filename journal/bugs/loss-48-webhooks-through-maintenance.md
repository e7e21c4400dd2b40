# LOSS-48: waiting webhooks did not follow a channel's replicas

**Found by** the operator tester, a model. While the receiver was down for 6 minutes, a channel's three replicas were drained and removed in turn, or got new disks. None of its notifications arrived.

**Cause.** A replica exchanged its queue before its first attempt and after a success, but not during 24 hours of retries. A new replica recovers only the changes of the last 5 minutes from the log.

**Fix.** Every 3 s, a replica with waiting notifications exchanges its queue if one of the channel's replicas is new or has restarted. An unconditional exchange would cost 4,000 calls a second for 2,000 channels while a receiver is down.

**Cost.** None in format or protocol.

**Test.** `TestWaitingNotificationReachesEachNewReplicaAndEachNewDisk`.
