# WRONG-2: bids got the wrong show, time or answer

**Found by** the API and leads testers, both models. Bids were confirmed into the next show or after `/end`, were dated up to 2.1 s late in a failover, or got 409 although saved.

**Cause.** The origin compared a request's arrival neither with the show's start nor with the channel's record, and moved a late event to the start of the next entry. A request waited 1.5 s for a silent origin while later ones reached its successor. A deleted channel counted as one without the event.

**Fix.** The cutter knows when its show began, also after a failover, and refuses earlier events. The origin applies an end before it takes an event. An event keeps its arrival time, even if that precedes its entry, and waiting events are sorted by it. A call to a silent replica no longer delays the other calls. A deletion during the request gives 503.

**Cost.** An event that is delayed inside the cluster is delivered after events with a later `time`, because a saved entry never changes. Some bids that a deletion overtakes get 503 although they are not saved.

**Tests.** `TestDelayedEventKeepsItsTimeAndItsShow`, `TestEventAfterTheEndIsRefused`, `TestEventOfUnknownOutcomeIsNotRefusedAfterADeletion`. The order under a paused origin was checked only on a running cluster.
