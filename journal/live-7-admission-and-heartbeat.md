# LIVE-7: joins beyond the capacity, and a missing heartbeat

**Found by.** The edge tester, a model.

**Symptom.** A node for 20 viewers admitted 51 to 63 over LL-HLS. A push stream that waited for `from` was silent for up to 1 s. With 10 guests, a node for 20 refused 5 of its own 15 viewers.

**Cause.** An LL-HLS viewer counted only once a census saw its parts. An entry's arrival counted as a message to every response.

**Fix.** A join counts from its request until a census has covered it. A response that does not get a new entry gets a status.

**Alternatives and limits.** Counting a join only until the next census still admitted 36. A viewer that joins by `session` and then uses LL-HLS still counts only from a census. **Still open:** guests. When both regions are full, a guest has nowhere to move, and no viewer may be disconnected to make room.

**Cost.** A client that fetches `index.m3u8` and leaves counts for up to 3 s.

**Tests.** `TestHLSJoinsCountBeforeTheirFirstCensus`, `TestPushThatWaitsForItsPositionHasHeartbeats`. `TestGuestsDoNotDisplaceANodesOwnViewers` is an expected failure.
