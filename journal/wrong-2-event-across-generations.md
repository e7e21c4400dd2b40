# WRONG-2: events got the wrong show or offset across a new generation

**Found by** the history tester, a model. After a restart of the regional nodes, 17 of 385 bids that arrived between two shows were saved in the second. In recordings, bids from an outage had offsets up to 8 s too early.

**Cause.** A generation that might continue a show accepted any arrival time. The export subtracted an event's delay from its entry's position, although the file leaves out the time off air.

**Fix.** For an event from before the generation's first entry, the origin reads the earlier generations, and refuses it if their last entry ends a show, or their last show began later. An event from the time off air has the offset of that gap.

**Cost.** Such an event gets 503 if the earlier generation cannot be read.

**Tests.** `TestEventBetweenShowsIsNotSavedInTheNextGeneration`, `TestEventOffsetLeavesOutTheTimeOffAir`.

**Still open after a show that timed out.** Found by a tester, a model. After a restart of the regional nodes, with two replicas paused, bids sent up to 1.5 s before a host started got 201 in the next show. `TestEventAfterATimedOutShowIsNotSavedInTheNextGeneration`, an expected failure, gets that result from a delayed call, and passes if the first host ends its show. The probable cause is that `readEventHistory` recognizes an end only by an `EndOfShow` entry, which is missing if the generation was sealed before the reconnect window expired. No fix has been tried.
