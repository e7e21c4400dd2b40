# WRONG-9: a pin survived its channel's deletion

Found by the API tester, a model. A pin that was set at one API address just before a DELETE at another applied to the next channel of that ID.

**Cause.** The deletion decided from its node's copy whether there was a pin or a reservation.

**Fix.** It reads from the registry first. Creating a channel over a tombstone also clears what a stale node set after the deletion.

**Cost.** One more registry read in each of the two requests.

**Tests.** `TestPinDoesNotSurviveDeletion`.
