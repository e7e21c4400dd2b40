# K78: tests that failed now and then

Runs of the whole suite showed each of these.

| Test | Cause | Change |
|---|---|---|
| `TestViewerWhoseVideoIsOmittedCountsAsAudioOnly` | Read, not forced. The edge's periodic census can run between the test's entry and the test's own census. The latter then has no entry and reports the viewer as on hold, which is the result that was seen | Tests that take the census themselves stop the periodic one. Their assertions are unchanged |
| `TestHostWithWrongClockIsRedirectedAndSaved`, and other ingest tests that need replica "a" as the origin | The log had "a" elected, and "b" 204 ms later, before any entry. With 32 parallel tests on three cores, three such tests failed within three runs. A build that printed the reason of each move then showed 11 handovers by an origin that found its node short of CPU or disk, two of them before any entry, and 4 moves that a host or a follower asked for. The product is right to move | The fixture hides that load from the replicas, as the replica package's does. This test checks the first origin and runs alone. The others make "a" the origin if a host has moved the show. Their assertions are unchanged |
| `TestStockPlayersShowTheHost`, gohlslib | A bug of the edge: [LIVE-11](live-11-reload-on-another-connection.md) | The edge is fixed. The test is unchanged |
| `TestStockPlayersFailOverByContentSteering`, hls.js | Its log ends with "Waiting for connection (offline)" when a part was in flight at the kill. Chromium reports that it is offline on a machine with only loopback | The harness sets `navigator.onLine`. The assertions are unchanged |
