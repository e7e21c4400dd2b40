# WRONG-8: the Go viewer returned without the bids that it had missed

**Found by.** A model, by reading the code.

**Symptom.** If missed events were unavailable for 6 s at a show's end, `Run` returned nil and never delivered them.

**Cause.** `Run` waited only as long as later events wait for missed ones. It also asked only the edge that had reported the end.

**Fix.** It waits until the events arrive, an edge refuses the request, or they expire after five minutes. After the end it tries the edges in turn, and ignores the events of a show that started over 2 s later.

**Cost.** While no edge can read the replicas, `Run` with `OnTimedEvent` and `livedge watch` return up to five minutes after a show of which they missed entries.

**Tests.** `TestViewerGetsMissedEventsThatAreUnavailableAtTheEndOfTheShow`, `TestRunReturnsOnceTheMissedEventsHaveExpired`.
