# A restarted edge answered 503 for the URIs that it had listed

**Found by.** The clients tester, a model, as a lead.

**Symptom.** For about 250 ms after its start, an edge answered 503 for every part: 148 listed URIs in seven restarts of three edges. Separately, a listed video URI that was requested at 5.1 s of age, while no regional node answered, got 410.

**Cause.** Since [SEC-5](sec-5-unconfirmed-clock.md) an edge serves nothing until its clock is confirmed, and it said so at once. The video request waited up to 1 s for a backfill, which was longer than its URI lasted.

**Fix.** A request for a listed URI waits until the node has the time and a directory. A wait for video ends with the slate 100 ms before the URI expires.

**Alternatives.** Opening the ports later would refuse the same requests. Joins and push streams still get 503 at once, because their players go to another edge.

**Cost.** An edge that starts while it is cut off answers those requests after 3 s.

**Tests.** `TestListedURIWaitsUntilARestartedEdgeHasConfirmedItsClock`, `TestListedVideoDoesNotExpireWhileItsRequestWaitsForABackfill`.
