# K78: tests that failed now and then

Full runs of `.ci/run` showed each of these once.

| Test | Cause | Change |
|---|---|---|
| `TestViewerWhoseVideoIsOmittedCountsAsAudioOnly` | Read, not forced. The edge's periodic census can run between the test's entry and the test's own census. The latter then has no entry and reports the viewer as on hold, which is the result that was seen | Tests that take the census themselves stop the periodic one. Their assertions are unchanged |
| `TestHostWithWrongClockIsRedirectedAndSaved` | The log has the preferred replica elected, and the second one 204 ms later, before any entry. A host claims another replica after 2.25 s without an origin, so the probable cause is a slow start: every cluster of the package starts at once, beside three other packages | The test runs before the parallel ones, and `.ci/run` runs the node and client packages one at a time. Its assertions are unchanged |
| `TestStockPlayersShowTheHost`, gohlslib | It got 93.4% of the frames, against a limit of 95%, on a machine that also ran other clusters. gohlslib requests the newest hint after each reload, so it skips parts whenever it is 200 ms late. Without the browsers beside it, 28 of 28 runs had 100% | None. The delay itself was not traced |
