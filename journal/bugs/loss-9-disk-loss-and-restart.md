# LOSS-9: a disk loss during another replica's restart lost an announced part

**Found by** the replication simulation, and shown on a cluster by the storage tester, a model. A part answered 200, the follower lost its disk while the origin restarted, and the part answered 404.

**Cause.** The follower announced a part of which the origin had only a tentative copy. A sealed stream decides nothing tentative ([replica-history.md](../replica-history.md)).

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

**Cost.** Two rolled-back disks and a host that resends other bytes under the same frame number could then give a URL a second content ([WRONG-21](wrong-21-stranded-part-second-content.md)). Two flags are new in the replication messages.

**Tests.** `stranded_test.go`, and `TestBacklogSurvivesARestartOfEveryReplica` on a cluster.

## A lost part answered 404

Two replicas that have lost a slot now give 503. So do two that started on empty disks in a sealed stream, which cannot know what they held. A tentative slot that stays unsaved answers 503 too. A first version forgot the empty disks at the next restart, and answered 404 again. Their promises now record it. `TestPartThatLostEveryCopyIsUnavailable`, `TestTwoEmptyDisksCallNoSlotAbsent`.

## One seat confirmed a part twice

The new simulation found that the marks of a replaced node and of its successor confirmed a part, although the first is forgotten once it is copied. Only another seat's mark counts now. `TestMarksOfAPredecessorAndItsSuccessorConfirmNothing`.

## An acknowledged part was withheld for good

The core tester, a model, lost the origin's site while the third replica's disk was full. Parts whose notice was in flight answered 503 and broke recordings, because the second mark never came. Readers now wait for it only until one request for a copy has failed. Hosts still wait. `TestAcknowledgedPartIsServedAfterTheOriginsLossWhileTheThirdDiskIsFull`.

## Two restarts discarded late parts

**Cause.** Each origin chooses the frames of a part that arrives after its entry's cut. Saving such a part in a sealed stream would allow [WRONG-21](wrong-21-stranded-part-second-content.md) with a correct host, so the seal discarded it.

**Fix.** Only the part's URL needs one content. Its frames are the host's in any case. The replicas now keep the part tentative, and repair copies it to all three. A reader gets it with `ErrUnsaved`, and the recording takes its frames. The URL still answers 503, and `recording.json` does not list it among the saved parts.

**Cost.** The part stays in the replicas' memory, without its payload, until it expires. A read request has one more byte, and its response one more state.

**Tests.** `TestLatePartSurvivesTwoConcurrentRestarts` required the part to be saved, which contradicts `TestSealedStreamSavesNoPartThatMayHaveHadOtherContent`. It now requires the bytes on every replica, after three kinds of restart and again after the loss of the origin. `TestLatePartOfASealedGenerationIsReadAsUnsaved` and `TestUnsavedPartIsInTheFileAndNotInTheManifest` are new.

## A lone replica served an entry that was then lost

The API could read an unacknowledged entry from a lone replica. If that disk failed while the origin restarted, the entry was gone. The first attempts failed, and the last section has the fix.

| Attempt | Result |
|---|---|
| Withhold every slot without a second mark, and the live window after a restart | Built and undone. The test passed, but acknowledged parts became unreadable, in one case after the loss of a single site. Four tests failed, among them `TestAcknowledgedPartIsServedAfterTheOriginsLossWhileTheThirdDiskIsFull` |
| Withhold only while no peer answers, and after a restart only the last 40 entries | Built and undone. The test and the simulations passed. A lone replica then refused acknowledged audio, and `TestReadsDataDirectoriesOfEarlierReleases` could not read its entries |
| Acknowledge the host only once a follower has flushed that it knows of the second mark | Not built. It adds a round trip and a write to every part, and the other follower still cannot tell |
| Save the origin's tentative entry after the seal | Not built. The disks are the same if the followers saved another entry there and both lost it, so a URL could get a second content |

**Why no fix is free.** The lone follower either serves its last entry or does not.

- It must serve it. Parts on any running replica are served while two replicas are down. The origin may have received the follower's last message and acknowledged the host, and the follower's state is the same either way. More round trips only move that last message.
- The entry then cannot be restored. Once the follower's disk is empty, the origin's tentative copy is all that remains. The three disks are the same if a later epoch saved another entry there and the origin returned on an old disk. Serving the copy would give that URL a second content.

## A lone replica's answer could be lost with its disk

A replica that reaches no peer cannot know whether it has the only mark of an entry. Withholding the entry would break P1, since the silent origin may have acknowledged it. The answer now says so: the API sets `Livedge-Provisional`.

The list of unconfirmed slots is not stored, so after a restart a replica treats the end of its log as provisional until the log advances, and all of it until its repair. Storing the list would cost a write for each entry. The reader asks the other replicas first, so the mark appears only if none has the slot, and such a read takes 400 ms longer.

## The lone replica now withholds it

The mark was only a warning. Of the two promises that exclude each other, the one that is given up is availability with two replicas down, which is beyond the fault model, and ends when either returns or is replaced.

**Fix.** A replica serves an entry, and the parts of its index, only once it knows that another disk marks that entry or a later one. Such a mark and the origin's tentative chain restore the entries before it. Four things keep this from failing as the earlier attempts did:

- Only entries need the second mark. Video outlasts a seal, so a full third disk still withholds none for good.
- A restart forgets only the last 40 entries. Any peer's answer to the catch-up confirms them, and otherwise the replica asks a peer to copy its last entry. That also works while both survivors of a site loss are catching up.
- The requested copy of an entry has the priority of audio, and a later entry's mark confirms it too. The first version waited for a copy in the background, and withheld an acknowledged entry behind a capped link after the loss of one site (`TestEntryOnOneDiskIsServedAfterTheOriginsLossWhileTheThirdReplicaIsSlow`).
- A reader no longer takes two answers of "absent" for final while a third replica withholds the slot. That was why the data directories of earlier releases could not be read.

| Option, rejected by reasoning | Why not |
|---|---|
| A follower that has not restarted vouches that no later epoch exists, and the origin's tentative entry is saved after the seal | It needs a registry read before the repair ends, and leaves the loss if the surviving replica is the origin or all three restart |
| Keep the tentative entry for recordings only | Replicas can hold different chains, and a lost entry may have used the same event sequence |

**Cost.** With two replicas down, the third answers 503 for the entries of the last round trip, which a host may have been acknowledged for, and after its own restart for its last 40 entries (8 s). So does a replica whose only live peer can write no entry. The bound of 40 assumes that an origin resigns before that many entries are unacknowledged, which it does after 2 s unless it is starved.

**Left.** A late video part that one disk marks is still served as provisional. After that disk's loss and a seal, its URL answers 503, and its frames stay in the recording.

**Tests.** `TestEntryThatALoneReplicaServedSurvivesTheLossOfItsDisk`, `TestLoneReplicaServesEachConfirmedEntry`, `TestEntryOnOneDiskIsServedAfterTheOriginsLossAndAnyRestarts` and `TestLoneReplicaWithholdsTheEndOfItsLogAfterARestart`. The simulations now count every entry that a reader could get as confirmed, and require that no saved slot stays withheld. That found a first version which withheld video for ever if its entry was lost.

## Withholding video too was undone

The attempt withheld video without a second mark on a replica that reaches no peer. `TestLatePartThatALoneReplicaServedSurvivesTheLossOfItsDisk` passed, and so did 300 schedules of each simulation. But `TestDrainedOriginIsReplacedWithItsHistory` then failed in its one run under the race detector: the last running replica refused an acknowledged part. That needs only two replicas down, while the bug also needs the loss of the third one's disk.

No rule avoids both. The lone replica's state is the same whether or not the origin acknowledged the part. If it serves the part and loses its disk, only the origin's tentative copy remains, which could give the URL a second content. The attempt also left the same loss while the third disk is full, where `TestAcknowledgedPartIsServedAfterTheOriginsLossWhileTheThirdDiskIsFull` requires the part to be served.
