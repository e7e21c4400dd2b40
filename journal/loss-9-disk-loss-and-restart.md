# LOSS-9: a disk loss during another replica's restart lost an announced part

**Found by** the replication simulation, and shown on a cluster by the storage tester, a model. A part answered 200, the follower lost its disk while the origin restarted, and the part answered 404.

**Cause.** The follower announced a part of which the origin had only a tentative copy. A sealed stream decides nothing tentative ([replica-history.md](replica-history.md)).

**Fix.** Relays, hosts and readers get a part only once two disks mark it as saved. Replicas tell each other of their marks. The simulation again requires that one loss at a time and any number of crashes lose no part that a relay or host was told of.

The extra messages gave `TestHandOverSurvivesASlowVote` other delays, and it failed: an origin that voted early for its successor also gave up on it early. That wait now starts at the latest moment of the vote.

**Cost.** A follower tells its relays up to one round trip to the origin later, and the origin one flush later. Each part takes four more control messages. If the origin is lost just after an acknowledgement and the third replica's disk refuses the copy, that part answers 503 until it has a second copy. The effect on delay and CPU at full load was not measured.

**Tests.** `TestSlotOnOneDiskIsConfirmedOnlyOnceASecondDiskMarksIt`, and the planted bug "announce a slot that one disk marks as saved".

## Two restarts discarded the backlog

A seal discarded every tentative part, and a direct RTMP encoder never resends. Two old disks look exactly like two intact ones, and may have forgotten other content in the slot.

| Option | Why not |
|---|---|
| A replica that did not restart vouches for the slot | There is none after a restart of the whole cluster |
| Save the part again in the next generation | Needs an origin without a host, and entries out of order |
| Put the part's hash in its entry | The part is not always complete at the cut, and a released version's backlog has no hash |
| **Save the parts whose entry names their frames** | Chosen: every origin builds the same bytes from them, which acknowledgements already rely on |

A replica marks such a part once it has searched every node for a saved copy, and has seen the part on a second replica's disk after the seal. A replica that started on an empty disk takes no part in that. The simulation refuted two earlier versions, which counted a copy from before the seal or on a disk that was lost since.

**Cost.** Two rolled-back disks and a host that resends other bytes under the same frame number can now give a URL a second content ([WRONG-21](wrong-21-stranded-part-second-content.md)). Two flags are new in the replication messages.

**Tests.** `stranded_test.go`, and `TestBacklogSurvivesARestartOfEveryReplica` on a cluster.

## A lost part answered 404

Two replicas that have lost a slot now give 503. So do two that started on empty disks in a sealed stream, which cannot know what they held. A discarded tentative slot answers 503 too. A first version forgot the empty disks at the next restart, and answered 404 again. Their promises now record it. `TestPartThatLostEveryCopyIsUnavailable`, `TestTwoEmptyDisksCallNoSlotAbsent`.

## One seat confirmed a part twice

The new simulation found that the marks of a replaced node and of its successor confirmed a part, although the first is forgotten once it is copied. Only another seat's mark counts now. `TestMarksOfAPredecessorAndItsSuccessorConfirmNothing`.

## An acknowledged part was withheld for good

The core tester, a model, lost the origin's site while the third replica's disk was full. Parts whose notice was in flight answered 503 and broke recordings, because the second mark never came. Readers now wait for it only until one request for a copy has failed. Hosts still wait. `TestAcknowledgedPartIsServedAfterTheOriginsLossWhileTheThirdDiskIsFull`.

## Still open

- A lone replica cannot tell whether the origin acknowledged its last parts, and must serve those that it did. So the API can read an unacknowledged entry that is lost if that disk fails while the origin restarts. The entry then answers 503. Closing this needs another round trip before each acknowledgement. `TestEntryThatALoneReplicaServedSurvivesTheLossOfItsDisk`.
- A seal still discards tentative parts whose frames arrived after the cut, because each origin chooses their frames. Saving them would allow [WRONG-21](wrong-21-stranded-part-second-content.md) with a correct host. `TestLatePartSurvivesTwoConcurrentRestarts` is an expected failure.
- The list of lost slots is in memory. If old or damaged disks caused the loss, and not two empty ones, they answer 404 after a restart of all three replicas.
