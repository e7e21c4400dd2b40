# SEC-5: a node used a clock that nothing had confirmed

Found by the links tester, a model. An edge that started 10 minutes behind, while one region of three was down, accepted an expired token and served old parts. A regional node that started ahead gave its first host a session from the future. After a pause, a node's cluster time followed its own wrong clock.

**Cause.** Cluster time began as the wall clock, and nothing waited for a vote. With one region down the vote was a tie, which kept the wrong value. A response that had waited through a pause was so imprecise that it agreed with any clock.

**Fix.** The clock has a confirmed state, which readiness, edges, hosts' connections and the API require. Votes confirm it only if they bound the time to a second. A peer's confirmed cluster time confirms it too. Waiting only for a vote was rejected: a node would stay down through a site loss, or while the controllers and registry members that it compares with are down. Responses over a second late are ignored.

**Cost.** A start takes one exchange longer. After a cold start, nodes serve only once a majority of the regions is up and agrees. The clock response has one more field, which earlier releases ignore.

**Tests.** `TestNodeThatStartsWithAWrongClockDuringASiteLossGetsClusterTime`, `TestColdStartConfirmsClocksWithoutControllersOrRegistry`, `TestTiedVoteDoesNotConfirmTheClock`, `TestClockResponseThatWaitedThroughAPauseIsIgnored`, and one for each user of the clock: `TestEdgeWithAnUnconfirmedClockServesNoMedia`, `TestNodeWithAnUnconfirmedClockTakesNoHost`, `TestNodeWithAnUnconfirmedClockSignsNoToken`.
