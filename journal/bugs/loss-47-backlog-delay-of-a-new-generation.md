# LOSS-47: a new generation discarded the backlog that full disks had delayed

**Found by** the tester of [the first fix](loss-47-live-video-on-full-disks.md), a model. Every disk was full for 400 s, and then all replicas restarted together with room, as after a change of `max_disk_bytes`. The new origin discarded 4,046 frames that were over 5.5 minutes old, although their hosts still had them.

**Cause.** An origin recovered the backlog's delay only from the entries of its own generation.

**Fix.** The replica that starts a generation stores the delay of the last entry in the channel's record, beside the last session, and an origin without entries starts from it.

**Cost.** The record has one more optional field. A node of 5237dcef that starts the generation does not set it.

**Tests.** The two cases of `TestBacklogThatWaitsForCreditIsSavedAndFoundAtAnyAge` with a new generation fail without the inherited delay.
