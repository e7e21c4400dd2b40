# LOSS-9: a disk loss during another replica's restart lost an announced part

**Found by** the replication simulation, and shown on a cluster by the storage tester, a model. A part answered 200, the follower lost its disk while the origin restarted, and the part answered 404.

**Cause.** The follower announced a part of which the origin had only a tentative copy. A sealed stream decides nothing tentative ([replica-history.md](replica-history.md)).

**Fix.** Relays, hosts and readers get a part only once two disks mark it as saved. Replicas tell each other of their marks. The simulation again requires that one loss at a time and any number of crashes lose no part that a relay or host was told of.

The extra messages gave `TestHandOverSurvivesASlowVote` other delays, and it failed: an origin that voted early for its successor also gave up on it early. That wait now starts at the latest moment of the vote.

**Cost.** A follower tells its relays up to one round trip to the origin later, and the origin one flush later. Each part takes four more control messages. If the origin is lost just after an acknowledgement and the third replica's disk refuses the copy, that part answers 503 until it has a second copy. The effect on delay and CPU at full load was not measured.

**Tests.** `TestSlotOnOneDiskIsConfirmedOnlyOnceASecondDiskMarksIt`, and the planted bug "announce a slot that one disk marks as saved".

## Still open

- A replica that has restarted, or reaches neither peer, treats all its marked parts as confirmed, because their hosts may have been acknowledged. Such a part can still be lost if that disk then fails before a peer copies it. A confirmation on disk would close the first case. `TestPartThatARestartedReplicaServedSurvivesTheLossOfItsDisk`.
- A seal discards the unacknowledged backlog, which a direct RTMP encoder never resends. Deciding it in place can give a URL a second content after two rollbacks. Saving it again in the next generation would be safe, and was not built. `TestBacklogSurvivesTwoConcurrentRestarts`.
