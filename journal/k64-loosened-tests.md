# K64 to K78: other loosened tests

Found by a model that read the history of the tests. Another model ran each original against the present code.

| ID | Original | Result |
|---|---|---|
| K67 | The playout delay stays near 780 ms | Restored |
| K68 | Exactly 4 replacements are planned at once | Restored |
| K64 | A detour around a capped regional site within 2 s | **Open:** 5 parts are missing. The wait of 2 s without video keeps a short dip from starting detours through the region's own cap |
| K65 | A relay leaves a link that delays audio while all links shed video | **Open:** it stays unless the replica lacks CPU. Such moves kept a full link overloaded |
| K66 | Entries pause at most 280 ms when the origin is lost | **Open:** 449 ms. Relays prefer the origin, which has a part first, and so need a failover |
| K69 | `popular-first` puts a channel at the edge with 135 Mbit/s, and does not steer | **Open:** it puts none there. Fixed strategies were given the solver's caps and steering on purpose |
| K73 | `simulated.yaml` has 1.5 million viewers and a higher ladder | Not restored. One seed with those and 100 of the 2,000 channels printed no violation. The full size was not run |

Each open original contradicts a later, deliberate change, so no fix was tried.

**K78.** The six steadied tests were read again, and none asserts less. Five changed the order of their own steps or how they sample. `TestStatusFollowsTheViewers` waits 3 s before it kills a controller, because the timeline promises nothing for a lost controller's last second.

**Tests.** The expected failures `TestCapOnTheRegionalSiteIsBypassedIn2Seconds`, `TestRelayLeavesALinkThatDelaysAudioWhileAllLinksShedVideo`, `TestOriginLossNeedsNoResubscription` and `TestPopularFirstUsesAllBackhaulAndNoOtherControl`.
