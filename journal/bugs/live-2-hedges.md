# LIVE-2: players stayed silent beside a healthy site

The player and history testers, both models, found up to 21 s of silence in a partitioned region, and 8.6 s at a capped site.

**Cause.** Hedges tried the region's sites first, at a doubling interval, and a session refresh reset their order. Audio that was too old to play counted as progress.

**Fix.** `Hedger.PrefersOtherRegion` selects the region. The order is kept during a fault. Late audio from a degraded edge counts as missing.

**Cost.** More viewers may move to another region.

**Tests.** `TestViewerLeavesAPartitionedRegion`, `TestViewerLeavesAnEdgeWhoseAudioIsLate` and `player/test/player.test.ts`.
