# A new origin saved an event from before its show's first entry

**Found by** CI on a loaded machine, where an event between two shows fell after the next host's first capture time.

**Cause.** Until a show's first entry is saved, replicas tell callers that there is no show, so the origin refuses events from that time. After a failover, the next origin took that time only from an entry that follows an end of show, and not from the first entry of a generation.

**Fix.** It takes the time from both, and asks the earlier generations whether the show continues one of theirs.

**Test.** `TestEventBetweenShowsIsNotSavedInTheNextGeneration`, with an event 1 ms after the first capture.
