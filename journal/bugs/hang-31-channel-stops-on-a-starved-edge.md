# HANG-31: a channel stops on an edge that stays starved

**Found by** the coordinator, a model, in the metrics of [the full-size run](../where-the-time-goes.md).

**How it showed.** On 2 of 221 edges, `livedge_edge_max_content_age_seconds` grew by one a second until the run ended, to 54 and 80 s. So at least one running show got no entry there, while most of their 370 to 500 channels did. On each it began within a second or two of the node's verdict that it was starved, which lasted to the end. Both were in the region that had lost its regional site. We do not know whether the stopped channels had viewers.

**Cause.** Unknown. The worst edge of the rehearsal before [the verdict](../starved-machines.md) existed had content up to 15 s old, so this may be a regression.

**Attempt.** `TestNoStreamStopsWhileNodesStayStarved` leaves random levels, delays and lost relays in force, and requires fresh entries at every edge. It passed 300 seeds. It covers distribution alone, and not the edge's channels or real links.

**Open, and without a test that shows it.**
