# HANG-31: channels stop on an edge whose path to its site is slow

**Found by** the coordinator, a model, in the metrics of [the full-size run](../where-the-time-goes.md).

**How it showed.** On 2 of 221 edges, `livedge_edge_max_content_age_seconds` grew by one a second until the run ended, to 54 and 80 s. It began within two seconds of the node's verdict that it was starved. `livedge_edge_degraded_channels` shows that 25 to 120 of each node's 370 to 500 channels were affected, not one.

**Cause.** Both verdicts came from the round trip within the site. Those machines' tunnels were saturated, and on one we checked that its five neighbours dropped 6 to 320 expired audio messages a second until the end. A link withholds audio while a datagram is 1.5 s overdue, but its heartbeats and acknowledgements continue. So the channel's owner in the site was *backlogged* and never *failed*, and only a probe could leave it. A probe passes over the next owner only for a reason that all nodes of the site see, and that owner was backlogged too. The relay, which was reachable, was never tried. New channels started at such owners as well.

It is no regression. With an emulated queue of 0.8 to 1.1 s each way between one edge and its site, 5 of 12 channels stopped for the whole 37 s on `c387e226`, and the same five on `ee31b8a6`, before the starvation verdict existed. The regional site's loss only supplied the load.

**Fix.** A peer of the node's own site has failed at a round trip of 1 s, so no channel starts at it. Above 100 ms, a stream leaves it without a probe once it has had no entry for 1.5 s, or only those over 2.5 s old. It takes the first candidate without such a path.

| Fault between one edge and its site, 12 channels, 40 s | Oldest content before | After |
|---|--:|--:|
| Queue that grows to 0.8 to 1.1 s each way in 2 s | 37 s, still growing | 0.6 s |
| 0.3 to 0.4 s each way, and 40% loss | 20 s | 4.8 s, and 0.6 s from 15 s on |

Content age was read every 3 s, in one run each.

**Wrong guesses.** The first simulation delayed messages by at most 0.75 s and dropped none, so every stream kept flowing. The first fix required a queue, which is the round trip above its minimum. A constant delay with loss has none, and one channel still stopped for 10 s.

**Cost.** Each node behind such a path takes its own copy of a channel across the backhaul, until a `return` probe succeeds.

**Tests.** `TestNoStreamStaysOnASiteLinkThatCarriesNoMedia`, `TestStreamsLeaveASlowSitePathWhileEveryOtherPathHasAQueue`, and on processes `TestChannelsContinueOnAnEdgeWhosePathToItsSiteCarriesNoMedia`.
