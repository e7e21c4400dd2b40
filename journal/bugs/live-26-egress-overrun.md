# LIVE-26: an edge above its egress limit kept its viewers without video

**Found by** the clients tester, a model. An edge of 10 Mbit/s had 35 to 79 viewers where 16 fit, after LL-HLS joins, a show's start, a neighbour's crash or a transcoder's end. They had no video 88 to 99% of the time, while the edge admitted more and another site was idle.

| Cause | Fix | Test |
|---|---|---|
| The excess that a node moves omitted the egress limit | It includes it | `TestViewersBeyondTheEgressCapacityAreMoved` |
| A viewer whom the edge's own congestion had put on audio counted at the audio bitrate, so the edge read as unloaded | Every viewer counts at least at its channel's lowest rendition | `TestViewersWithoutVideoKeepTheirShareOfTheEgress` |
| The limit was extrapolated from a count with pending joins and a load without them, and was infinite before the first sample | Count and load are of the same viewers. Without any, the joined channel's lowest bitrate gives the limit | `TestCrowdThatPrecedesTheFirstViewerSampleFillsTheEgressOnce` |
| Viewers who waited for a show were admitted with each poll, and counted until the next sample | They take no capacity, and pass admission when the show starts | `TestViewersWhoWaitForAShowAreAdmittedWhenItStarts` |
| A viewer with a session counted only until the next sample, although its push response opens a round trip later, and LL-HLS shows after a second | It counts until a push response opens, and after 600 ms as an LL-HLS join | `TestViewersWhoHaveASessionCountBeforeTheirFirstStream`, `TestViewerWithASessionAndAPushResponseCountsOnce` |
| Chunk headers, about 63 kbit/s for each viewer, were not counted | The node changes to whole parts while they would exceed the egress | `TestChunksEndWhileTheirHeadersExceedTheEgress` |

60 viewers join an edge for 16 within a second, beside an idle site, and watch for about 30 s. The table has the seconds of viewing without video, in one run each on a busy machine:

| | Before | Without the count of sessions | Now |
|---|--:|--:|--:|
| LL-HLS, during the show | 1,971 of 2,009 | 273 and 303 | 15 |
| Push, at the show's start | 1,066 of 1,671 | 142 and 195 | 9 |

The count of sessions must not refuse viewers who only change channels. With LL-HLS viewers who do so every 5 s on a node for 200, its first version refused 41 joins at 139 viewers, against none before. It now subtracts the predicted departures and a backlog of 1.5 s, and refused none in two runs. At 170 viewers it refused 249, against 386 before, but the checker counted 6 of them as too early, against none.

The edge tester, a model, then found that a client which follows its session's `push_url` or `hls_url` without `from` counted twice, and that its stream could be refused. The channel's next stream now takes over the session's join, and is admitted with it (`TestViewerWhoOpensAURLOfItsSessionCountsOnceAndIsNotRefused`). A join without a session can take it instead, which admits at most one more viewer for each session. A client that takes over 600 ms between the two still counts twice for about 2 s. A ticket in the URLs would be exact, but `push_url` is documented to have no query.

The same tester found that the limit counted the lowest declared rendition: an edge for 10 Mbit/s sent 32 and moved nobody once the host had stopped that one. It now counts the lowest available one (`TestViewersOfAnAbsentLowestRenditionCountAtTheNextOne`). The edge then moved 20 of 28 viewers within 8 s and sent 9.1 Mbit/s, in one run.

**Rejected.** Counting waiting viewers as present ones lets the audience of a later show displace those of live ones. Counting chunk headers towards the limit refuses viewers that fit with whole parts.

**Cost.** A client that requests a session and plays nothing counts as a viewer for 2 to 3 s. An edge cannot tell a listener who chose audio from one who lost video, so it admits no more listeners than viewers of the lowest rendition. Viewers of an edge that is nearly full of them get whole parts, about 170 ms later.

**Limit.** If no neighbour has capacity, viewers who have failed over stay above the limit, since none is disconnected.
