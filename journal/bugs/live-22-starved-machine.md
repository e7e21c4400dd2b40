# LIVE-22, K50: a starved machine kept its work, or got it back every few seconds

**Found by** runs on separate machines. A regional machine with 61% steal kept its channels for minutes, and an edge machine with 59% had two thirds of another run's violations.

**Cause.** Every reaction depended on a node's lag or its streams' lateness. Steal of 55% shows as a lag of 5 to 25 ms, which is under every limit. And both signs vanish with the load, so streams that had left returned.

**Fix.** Each node judges its machine by steal time, late timers and the round trip inside its site, confirms its recovery by a probe, and tells its peers. Origins, routes, site owners, joins and viewers follow that one verdict. [starved-machines.md](../starved-machines.md) has the design and the figures.

**Cost.** A node reads the first line of `/proc/stat` once or twice a second. Origins that have left stay away for a minute, farther from their hosts, and their viewers' delay is up to 300 ms higher for about 5 s around the move. A starved node's report on a link has 4 more bytes.

**Tests.** `TestWorkLeavesAStarvedNodeOnceAndReturnsAfterwards` and `TestEdgeWithASlowNetworkPathGivesUpItsChannelsAndViewers` in the simulation: 9 of their 10 cases fail without the verdict. `TestStreamsLeaveAStarvedNodeUntilItHasRecovered`, the tests of `internal/system/starvation`, and the scenarios `starved-regional`, `starved-edge` and `background-steal`.
