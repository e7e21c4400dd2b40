# LIVE-7: joins beyond the capacity, and a missing heartbeat

**Found by.** The edge tester, a model.

**Symptom.** A node for 20 viewers admitted 51 to 63 over LL-HLS. A push stream that waited for `from` was silent for up to 1 s. With 10 guests, a node for 20 refused 5 of its own 15 viewers.

**Cause.** An LL-HLS viewer counted only once a census saw its parts. An entry's arrival counted as a message to every response.

**Fix.** A join counts from its request until a census has covered it. A response that does not get a new entry gets a status.

**Alternatives and limits.** Counting a join only until the next census still admitted 36. [LIVE-26](live-26-egress-overrun.md) later added the viewers that join by `session`.

The clients tester, a model, then found refusals at 60% of the capacity while stock viewers changed channels every 3 s: a join counted for three censuses unless the total grew. It now counts only for the share of a census that it missed. That lowered the refusals from 28 of 160 to 21 of 153. Two causes remained. The backlog with which a player starts counted as further viewers, and a viewer who had left counted for up to 1.5 s. Admission now leaves out that backlog, and subtracts the departures that recent censuses predict.

Refused joins with 3 s on each channel, a 1 s backlog and 2 s keyframes, in one run of 40 s each, for a player in a page and for another:

| Viewers of the capacity | 5468474 | Before | Now |
|---|--:|--:|--:|
| 12 of 20 | 0%, 0% | 18%, 21% | 0%, 0% |
| 170 of 200 | 19%, 20% | 39%, 41% | 7%, 9% |

A tester, a model, found that the first version took viewers with a 230 ms round trip for backlog, and admitted 174 to a node for 40. The backlog is now limited to each join's start distance, and predicted departures offset only joins. At 20 such joins a second, that node admitted 43 and 66 in two runs, against 43 before. With a 450 ms round trip the tester measured 71, against 47. A player that starts further back than the playlist says still counts more than once. Allowing each join 2 s of parts that are at least 1 s old gave 43 to 58, but refused over 20% at 170 of 200 again, and was undone.

Predicting from the last census alone left 16% and 14%, because joins that wait for a keyframe come in bursts. **Still open:** the rest. LL-HLS has no signal for leaving, so a burst of joins may be new viewers or the same ones. A connection does not identify a viewer behind a proxy, and an identifier in the URLs would defeat caches.

**Still open:** guests, for which no fix is possible. In the test, 2,250 viewers want two nodes for 1,000 each, and the guests come first. The node could serve its own only by exceeding `capacity.viewers`, by disconnecting guests, or by refusing them while it is empty, and each of those breaks another promise. P5 would allow the last, but docs/admission.md promises a full region the idle capacity of others. In `TestCrowdLeavesAnotherRegionItsReserve` it would refuse 480 more viewers and serve nobody in their place.

**An expected failure that passed.** The test of viewers three parts behind admitted 22 to a node for 20, which is its limit, in 20 of 20 runs, and also passed at the commit that added it. Its viewers fetched their first part at once. A distant one first needs several round trips: with a start after 2, 4 and 8 parts, the node admitted 24, 30 and 35, and 44 to 54 at four times the join rate. The test now starts them after 4 parts.

**Cost.** A client that fetches `index.m3u8` and leaves counts for up to 2 s. When LL-HLS viewers stop leaving, a node can exceed its capacity by 1.5 s of their earlier departures.

**Tests.** `TestHLSJoinsCountBeforeTheirFirstCensus`, `TestPushThatWaitsForItsPositionHasHeartbeats`, `TestHLSViewersWhoChangeChannelsAreNotCountedTwice`, `TestNodeAdmitsHLSViewersWhoChangeChannelsEverySecond`, `TestDistantHLSViewersAreNotTakenForTheBacklogOfJoins`, `TestHLSViewersWhoStartWhereThePlaylistSaysFillANodeToItsCapacity`. `TestGuestsDoNotDisplaceANodesOwnViewers`, `TestHLSViewersWhoStartWithABacklogFillANodeToItsCapacity` and `TestHLSViewersThreePartsBehindAreNotTakenForTheBacklogOfJoins` are expected failures.
