# K78: tests that failed now and then

Full runs of `.ci/run` showed each of these.

| Test | Cause | Change |
|---|---|---|
| `TestViewerWhoseVideoIsOmittedCountsAsAudioOnly` | Read, not forced. The edge's periodic census can run between the test's entry and the test's own census. The latter then has no entry and reports the viewer as on hold, which is the result that was seen | Tests that take the census themselves stop the periodic one. Their assertions are unchanged |
| `TestHostWithWrongClockIsRedirectedAndSaved` | The log has the preferred replica elected, and the second one 204 ms later, before any entry. A host claims another replica after 2.25 s without an origin, so the probable cause is a slow start: every cluster of the package starts at once, beside three other packages | The test runs before the parallel ones, and `.ci/run` runs the node and client packages one at a time. Its assertions are unchanged |
| `TestStockPlayersShowTheHost`, gohlslib | A bug of the edge: [LIVE-11](live-11-reload-on-another-connection.md) | The edge is fixed. The test is unchanged |
