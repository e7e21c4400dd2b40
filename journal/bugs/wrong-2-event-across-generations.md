# WRONG-2: events got the wrong show or offset across a new generation

**Found by** the history tester, a model. After a restart of the regional nodes, 17 of 385 bids that arrived between two shows were saved in the second. In recordings, bids from an outage had offsets up to 8 s too early.

**Cause.** A generation that might continue a show accepted any arrival time. The export subtracted an event's delay from its entry's position, although the file leaves out the time off air.

**Fix.** For an event from before the generation's first entry, the origin reads the earlier generations, and refuses it if their last entry ends a show, or their last show began later. An event from the time off air has the offset of that gap.

**Cost.** Such an event gets 503 if the earlier generation cannot be read.

**Tests.** `TestEventBetweenShowsIsNotSavedInTheNextGeneration`, `TestEventOffsetLeavesOutTheTimeOffAir`.

## After a show that timed out

**Found by** a tester, a model. After a restart of the regional nodes, with two replicas paused, bids sent up to 1.5 s before a host started got 201 in the next show.

**Cause.** `readEventHistory` recognized an end only by an `EndOfShow` entry. A sealed generation gets none when its show times out or an operator ends it. A history without entries also counted as an open show.

**Fix.** The origin uses the rule by which webhooks report such an end. The earlier show must have been open when the bid arrived, and the generation must continue it: with the same session, or within `reconnect_window` and without an end in between.

The history tester, a model, then showed an end that reached the origin late, so that entries followed it. An end now counts from the start of the session (`TestEndBeforeTheLastEntryOfASealedGenerationEndsItsShow`).

**Cost.** A host that resumes its session after more than `reconnect_window` no longer gets the bids from just before its return. They get 409, as from the other replicas.

**Test.** `TestEventAfterATimedOutShowIsNotSavedInTheNextGeneration`.
