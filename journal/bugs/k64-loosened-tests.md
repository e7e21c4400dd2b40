# K64 to K78: other loosened tests

Found by a model that read the history of the tests. Another model ran each original against the present code.

| ID | Original | Result |
|---|---|---|
| K67 | The playout delay stays near 780 ms | Restored |
| K68 | Exactly 4 replacements are planned at once | Restored |
| K64 | A detour around a capped regional site within 2 s | **Open:** 5 parts are missing. The wait of 2 s without video keeps a short dip from starting detours through the region's own cap |
| K65 | A relay leaves a link that delays audio while all links shed video | Restored. Such moves had kept a shared cap overloaded, so a relay makes one only if the round trip to its replica has risen and that to the other has not |
| K66 | Entries pause at most 280 ms when the origin is lost | **Open:** 449 ms. Relays prefer the origin, which has a part first, and so need a failover |
| K69 | `popular-first` puts a channel at the edge with 135 Mbit/s, and does not steer | **Open:** it puts none there. Fixed strategies were given the solver's caps and steering on purpose |
| K70 | `slow-edge.yaml` without `cpu_cores: 2` | **Open:** 15 joins break P5 in one run, with redirects after more than 1 s |
| K71 | `edge-overload.yaml` ramps over 15 s | Restored, after 2 of 2 runs passed. Its capacity is still an observed figure |
| K73 | `simulated.yaml` has 1.5 million viewers and a higher ladder | Not restored. One seed with those and 100 of the 2,000 channels printed no violation. The full size ran out of 40 GB. `TestSimulatedScenarioHasTheWholeAudience` is an expected failure |

No promise requires the limits that stay open, and no fix was tried for them:

- **K64.** At the onset of a cap on a whole region, links shed even lowest renditions that fit: for at least 2.0 s in each of 48 simulated onsets. An edge cannot tell that from a cap on the regional site alone, except by a queue that its idle link samples once a second. A detour within 2 s would therefore often send a second copy through the region's cap. P4 allows a keyframe interval plus 5 s.
- **K66.** Silence is detected after 325 ms, so no failover can meet 280 ms. Only a permanent second copy of all audio can. P4 allows 2 s.
- **K69.** Two assertions require the baseline to lack the entry rule and steering, which [made the comparison unfair](../placement-baselines.md). The baseline now also keeps the solver's reserve of backhaul.

**K80.** A slow node now excuses its site's delay and admission only for 5 s, as a lost one does. It first still explained gaps, because it can be the owner that feeds the others. It no longer does: `slow-edge` with 40% of its viewers and half of its payload had no such gap in one run. `TestSlowNodeExcusesItsSiteOnlyUntilOthersMustHaveReplacedIt` and `TestSlowNodeExplainsNoGapAfterOthersMustHaveReplacedIt`.

**K78.** The six steadied tests were read again, and none asserts less. Five changed the order of their own steps or how they sample. `TestStatusFollowsTheViewers` waits 3 s before it kills a controller, because the timeline promises nothing for a lost controller's last second.

**Tests.** The expected failures `TestCapOnTheRegionalSiteIsBypassedIn2Seconds`, `TestOriginLossNeedsNoResubscription` and `TestPopularFirstUsesAllBackhaulAndNoOtherControl`.
