# LOSS-47: live video that full disks could not save expired after 5 minutes

**Found by** the operator tester and the clients tester, both models. With every disk full for 7 minutes, a host discarded its oldest 2 minutes of video although its backlog had only 4 MB. The origin saved most of it later, but the archive never took it. All that time the show read `live`, and no `channel.degraded` was posted, while every viewer had audio only.

**Cause.** The fix of [LOSS-37](loss-37-backlog-expires-while-it-waits.md) stops a backlog's age only while it waits for credit. An origin with a full disk still took video live, so its host never asked for credit, and its entries named that video as present.

**Fix.**
- A node with a full disk takes no video live, as one without CPU time does. Its hosts keep the video, and its entries and states say so.
- For video that an origin has taken and cannot save, as when only its followers are full: both publishers stop the age once they have sent everything, and the origin adds the age of its oldest unsaved slot beyond 4 minutes to the delay that entries state.
- After a show's end no entry stated the growing delay, so the origin counted only 15 s of it and then discarded the backlog. It now writes an empty entry that states twice the delay whenever that has reached its limit, seven times in an hour.

Stopping the age whenever the oldest frame had been sent was rejected. On a slow uplink that frame can belong to an incomplete part, and the host would then spend the uplink on frames that the origin discards.

**Cost.** A host can hold its memory, and `Finish` can wait, for 65 minutes in this case too. A range of such a show is final up to twice as late. The state of a show whose followers alone are full has [its own entry](show-reads-live-without-saved-video.md).

**Tests.** Five new cases of `TestBacklogThatWaitsForCreditIsSavedAndFoundAtAnyAge`, "frames do not age while the origin has them and cannot save them", `TestShowIsDegradedWhileEveryDiskRefusesVideo`.
