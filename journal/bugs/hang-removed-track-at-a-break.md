# An origin wrote entries without end after a track was removed

**Found by** the hosts fixer, a model, in a simulation of random host events. It was not reproduced on real processes.

**Cause.** A track was removed while its frames waited for a lagging track to reach a break. The break then ended the track, and those frames stayed pending although no entry could take them. The next final cut never returned.

**Fix.** Such a track continues until the next break.

The same simulation found a nil pointer in 1 of 2,000 seeds, which [the fix of LOSS-10](loss-10-failover-after-a-jump.md) had introduced: a track's previous frame need not have a slot. 9,000 seeds now pass.

**Tests.** `TestTrackThatIsRemovedWhileItsFramesAwaitABreakIsSaved`, `TestRandomHostEventsGiveValidEntries`, `TestFrameAfterOneWithoutASlotDoesNotPanic`.
