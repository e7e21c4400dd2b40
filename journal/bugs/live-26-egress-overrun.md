# LIVE-26, open: an edge above its egress limit keeps its viewers without video

**Found by** the clients tester, a model. An edge of 10 Mbit/s had 35 to 79 viewers where 16 fit, after LL-HLS joins, a show's start, a neighbour's crash or a transcoder's end. They had no video 88 to 99% of the time, while the edge admitted more and another site was idle.

**Causes, by reading.** `updateExcess` omits the egress limit. A viewer whom the edge's own congestion has put on audio counts at the audio bitrate. The limit is extrapolated from a count that has pending joins, and a load that does not. Viewers who wait for a show are counted only until the next sample, and chunk headers not at all.

No fix was tried.

**Test.** `TestViewersBeyondTheEgressCapacityAreMoved`, an expected failure, shows the first cause.
