# LIVE-7: joins beyond the capacity, and a missing heartbeat

**Found by.** The edge tester, a model.

**Symptom.** A node for 20 viewers admitted 51 to 63 over LL-HLS. A push stream that waited for `from` was silent for up to 1 s. With 10 guests, a node for 20 refused 5 of its own 15 viewers.

**Cause.** An LL-HLS viewer counted only once a census saw its parts. An entry's arrival counted as a message to every response.

**Fix.** A join counts from its request until a census has covered it. A response that does not get a new entry gets a status.

**Alternatives and limits.** Counting a join only until the next census still admitted 36. A viewer that joins by `session` and then uses LL-HLS still counts only from a census.

The clients tester, a model, then found refusals at 60% of the capacity while stock viewers changed channels every 3 s: a join counted for three censuses unless the total grew. It now counts only for the share of a census that it missed. That lowered the refusals from 28 of 160 to 21 of 153. **Still open:** the rest. LL-HLS has no signal for leaving, so a viewer who changes channels counts twice for up to 2 s. A shorter census would undercount the players that fetch a whole segment each second.

**Still open:** guests. When both regions are full, a guest has nowhere to move. The node could serve its own viewers only by exceeding `capacity.viewers`, by disconnecting guests, or by never admitting any, and each of those breaks another promise.

**Cost.** A client that fetches `index.m3u8` and leaves counts for up to 2 s.

**Tests.** `TestHLSJoinsCountBeforeTheirFirstCensus`, `TestPushThatWaitsForItsPositionHasHeartbeats`, `TestHLSViewersWhoChangeChannelsAreNotCountedTwice`. `TestGuestsDoNotDisplaceANodesOwnViewers` and `TestNodeAdmitsHLSViewersWhoChangeChannelsEverySecond` are expected failures.
