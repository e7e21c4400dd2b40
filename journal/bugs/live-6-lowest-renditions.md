# LIVE-6: lowest renditions returned late under a cap that they fit

**Found by** `regional-degradation-without-replica`, whose audio and lowest renditions fill about 93% of its first cap. A model traced the links, in the simulation and on a cluster.

**Symptom.** Viewers had no video for 6 to 8.5 s. The cap's onset shed their channel, and it was shed again as it returned.

| Cause | Fix |
|---|---|
| A link that shed only its last channels had an urgency near 0.75, and one that shed none 0.72, so their shares hardly moved | Shedding any lowest rendition gives at least 0.86, and so does a backlog of them that would last over a second |
| A link's own drain built a backlog, which shed lowest renditions again | A drain and the 2 s after it do not count while they fit the budget |
| The limit of a search for capacity was the throughput from before the cap, so padding overshot after the first drain | A drain sets that limit from the link's share |
| An urgent link took the room that others left in their drain for new capacity, and tripled its rate | A queue of 80 ms restarts the wait before a search |
| A link that lacked room for lowest renditions grew by about 12% a second, and one that sent padding by 10% | The first also grows by its deficit. The second competes for 4% of spare room, and not 20% |
| Demand for lowest renditions begins with the cap, so its average over 3 s was 30% too low when higher renditions returned | The average restarts, and higher renditions wait 4 s after any lowest one is shed |

| Onsets that miss the limit | At first | With the first two fixes in part | Now |
|---|--:|--:|--:|
| 96 simulated, 8 links of 25 channels | 26 | 7 | 0 |
| 48 simulated, 6 links of 8 channels | | at least 11 | **2, up to 5.7 s** |

At a tenth of its load, the scenario's longest absence of video fell from 8.5 to 4.8 s, in one run each. **It is not fully fixed:** with a variant of `capped-region.yaml` at a fifth of its payload, the media tester, a model, saw 1 and 2 misses of up to 9.4 s in two seeds, against 22 and 4 before.

| Failed attempt | Result |
|---|---|
| An urgency of at least 0.91 | 5 of 96, but a longer path with jitter recovers late in 8 of 100 seeds, against 3 |
| Less urgent links yield faster, or grow more slowly | 32 and 20 of 96 |
| A drain spares the lowest renditions | No gain, because the queue then stands for longer |
| Twice the growth by the deficit | Small links still miss 1 or 2 of 48 |

**Cost.** A channel's key counts less between links. After a lowest rendition is shed, higher ones return up to 4 s later, unless all fit. After a simulated cap of 0.6 to 6 s, the median recovery is up to 0.45 s longer. On links of one channel over a 200 ms round trip, the longest of 32 rose from 5.0 to 5.45 s. In 20 seeds of `TestFaults`, the median stays 2.75 s and the longest falls from 4.8 to 4.5 s.

**Tests.** `TestLowestRenditionsReturnWithinFiveSecondsAtEveryOnset`, `TestLowestRenditionsThatACapCausesDemandForReturnWithinFiveSeconds`, and the expected failure `TestLowestRenditionsOfSmallLinksReturnWithinFiveSeconds`.
