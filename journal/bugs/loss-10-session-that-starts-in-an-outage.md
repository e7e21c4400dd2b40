# LOSS-10: a publisher that started during an outage lost its backlog

**Found by** the history tester, a model. A host restarted its publisher while its uplink was down, and 11 of the next 12 s were reported with `Saved: false`.

**Cause.** The hold entries of that time belonged to the previous session, and its end closed their slots. New entries may go back in capture time by only 1 s.

**Fix.** A new session adopts the empty slots of the hold entries at the end of the timeline, and fills them by capture time. A new origin derives the same slots from the entries. A session whose first frame is under 1 s before their end declines them, so an ordinary reconnect is live from its first keyframe. The export continues video from such a part into the next session's entries if `frame_num` shows no gap.

**Failed attempt.** A verifying tester, a model, showed that a host with a constant delay of 1.3 s then filled each new hold entry and never went live. Hold entries now pause once the frames are under 4.5 s old. The tester also found that the export panicked if an IDR picture followed such a part, because it has no `frame_num` to compare (`TestSessionAfterOneThatEndsInABacklogIsRecorded`).

**Cost.** No format changes. An earlier release exports the slate from the end of the hold entries to the next keyframe.

**Open.** A session that declines the slots still overlaps them by up to 1 s, which the recording shows as a gap.

**Tests.** `TestSessionThatStartsInAnOutageSavesItsBacklogAtItsCaptureTimes`, `TestSessionFromBeforeTheOutageIsSavedFromItsNextKeyframe`, `TestSessionThatConnectsPromptlyDuringAHoldIsLiveFromItsFirstFrame`, `TestSessionWithAConstantDelayThatStartsDuringAHoldIsLive`, `TestBacklogOfAPublisherThatRestartsInAnOutageIsRecorded`.

**The next show starts in the same outage.** A verifying tester, a model, ended a show and started the next while the uplink was down. The first 10 s of the new show got `Saved: false`. `Finish` arrived after the outage and closed the slots, so the new session had none to adopt. `Finish` now leaves the empty slots open, as a timeout does, and all 8 second hosts of the tester's case have every frame recorded. That backlog is in the entries before the first show's end. Test: `TestShowThatStartsInTheOutageInWhichThePreviousOneEndedSavesItsBacklog`.
