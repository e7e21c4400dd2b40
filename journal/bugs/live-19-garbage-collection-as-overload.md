# LIVE-19: a node with one thread took its garbage collections for an overload

**Found by** runs of `thousand-nodes`. The limits tester, a model, traced the cause.

**How it showed.** Three nodes with one thread and 540 channels had 432 gaps and 593 origin starts in 70 s, without a fault and beside idle cores.

**Cause.** A collection marks for 400 to 600 ms every 3 s. A node was overloaded after 0.4 s at 100 ms of lag, or at once at 25 ms of lag and 95% utilization. It then shed video and handed over 100 origins.

**Fix.** The test of utilization is gone, and a lag under 400 ms takes longer in proportion to count as an overload. One run of the same case had no gap and no origin start, at 0.66 cores a node. `thousand-nodes` was not run again.

**Cost.** At a steady lag of 200 ms, shedding and moves start after 0.8 s in place of 0.4 s, and at just over 100 ms after 1.7 s.

**Tests.** `TestGarbageCollectionsAreNoOverload`, which fails at 5237dcef, and `TestLastingLagShedsVideoWithinASecond`.
