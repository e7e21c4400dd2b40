# LOSS-47: a replaced host got no acknowledgement after a long wait for the disks

**Found by** the tester of [the first fix](loss-47-live-video-on-full-disks.md), a model. A host was replaced while disks were full, and they stayed full for over 5 more minutes. Its video was saved afterwards and never acknowledged. Since that fix it then waited for an hour, in 6 of 6 cases.

**Cause.** The origin forgot a replaced session 5 minutes after its last frame, although it had unsaved slots.

**Fix.** The origin keeps the session until the slots that it appended are saved, and counts them in the backlog's delay.

**Cost.** None in format or protocol.

**Test.** `TestReplacedHostIsAcknowledgedAfterALongWaitForTheDisks`.
