# LIVE-34: with a late host, push viewers changed their edge every 3 to 5 s

**Found by** a tester of the sources, a model. ffmpeg published over SRT with a latency of 2 s, and no fault occurred. Viewers had no gaps.

**Cause.** Late audio from a degraded edge counts as none, so viewers keep opening hedges. A hedge replaces the serving edge after it has been ahead for 300 ms. That time ran from the hedge's first new chunk, and only timely audio ended it, by closing the hedge. A late hedge therefore took over if it delivered two chunks first, 300 ms apart, by any margin.

**Fix.** In both players, a hedge's lead ends whenever the serving edge has the newest complete part, also a late one.

| Changes of edge in 40 s, one run each | Before, as reported | After |
|---|---|---|
| Three Go viewers, SRT latency of 2 s | 10, 15, 10 | 0, 0, 0 |
| Browser, native host 2 s late | 10 | 0 |

**Cost.** A viewer stays at a late edge that trails another by less than one part. It still opens hedges while the host is late, at the longest interval of the backoff, since it cannot tell a late host from a late edge.

**Tests.** `TestViewerStaysWhenEveryEdgeIsEquallyLate`, `TestViewerLeavesALateEdgeForOneThatIsLessLate`, and "a late edge that trails a late hedge …" in `player/test/failover.test.ts`.
