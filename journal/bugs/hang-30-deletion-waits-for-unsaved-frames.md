# HANG-30: a deletion answered 503 while video could not be saved

**Found by** the tester of the fix for LOSS-35, a model. With an archive, full disks blocked `DELETE` for up to 130 s, and capped links for 170 s. 5237dcef answered 204 at once, and lost the frames.

**Cause.** One field meant both that users cannot reach the channel and that its replicas stop. The request therefore had to wait between the two.

**Fix.** The request sets `deleting`, ends the channel, makes it private and revokes its key. The API answers 404 from then on, and edges get a tombstone. Each registry member checks the replicas, at intervals that grow to 10 s, and writes the real tombstone once a majority has no unsaved frame. A deletion without a quorum takes the same path, which was the second part of LOSS-35.

| Option | Why not |
|---|---|
| Replicate a tombstone's stream | Every use of the record would need an exception, and a new channel with the ID replaces the record |
| Save the frames on the disks' reserve for audio | A format change, and no help under a cap or without a quorum |
| Let the next channel with the ID force the tombstone | That loses the frames |

**Cost.** The ID cannot be used again until the frames are saved. A registry member of 5237dcef drops the field when it stores the record, which leaves the channel ended, private and without a key, and the request must be repeated after the upgrade.

**Tests.** `TestChannelWithUnsavedFramesCanBeDeleted` was the expected failure, and replaces `TestDeletionThatWaitsForUnsavedFramesMakesTheChannelPrivate`. Also `TestChannelThatIsDeletedWithoutAQuorumKeepsItsReplicas`, and `TestShownFramesOfAChannelThatIsDeletedWithoutAQuorumAreArchived` on real processes. The finder's case holds.
