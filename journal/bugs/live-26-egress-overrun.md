# LIVE-26: an edge above its egress limit kept its viewers without video

**Found by** the clients tester, a model. An edge of 10 Mbit/s had 35 to 79 viewers where 16 fit, after LL-HLS joins, a show's start, a neighbour's crash or a transcoder's end. They had no video 88 to 99% of the time, while the edge admitted more and another site was idle.

| Cause | Fix | Test |
|---|---|---|
| The excess that a node moves omitted the egress limit | It includes it | `TestViewersBeyondTheEgressCapacityAreMoved` |
| A viewer whom the edge's own congestion had put on audio counted at the audio bitrate, so the edge read as unloaded | Every viewer counts at least at its channel's lowest rendition | `TestViewersWithoutVideoKeepTheirShareOfTheEgress` |
| The limit was extrapolated from a count with pending joins and a load without them, and was infinite before the first sample | Count and load are of the same viewers. Without any, the joined channel's lowest bitrate gives the limit | `TestCrowdThatPrecedesTheFirstViewerSampleFillsTheEgressOnce` |
| Viewers who waited for a show were admitted with each poll, and counted until the next sample | They take no capacity, and pass admission when the show starts | `TestViewersWhoWaitForAShowAreAdmittedWhenItStarts` |
| Chunk headers, about 63 kbit/s for each viewer, were not counted | The node changes to whole parts while they would exceed the egress | `TestChunksEndWhileTheirHeadersExceedTheEgress` |

**Rejected.** Counting waiting viewers as present ones lets the audience of a later show displace those of live ones. Counting chunk headers towards the limit refuses viewers that fit with whole parts.

**Cost.** An edge cannot tell a listener who chose audio from one who lost video, so it admits no more listeners than viewers of the lowest rendition. Viewers of an edge that is nearly full of them get whole parts, about 170 ms later.

**Limit.** If no neighbour has capacity, viewers who have failed over stay above the limit, since none is disconnected.
