# WRONG-22: players delivered concurrent bids out of order

**Found by.** The history tester, a model.

**Symptom.** With bids through API nodes in six regions and no fault, 22 of 2,024 deliveries came after a bid with a later time.

**Cause.** A bid from a distant API node reaches the origin after its media was cut, and goes into the next entry with its earlier time. Both players queued events in order of arrival.

**Fix.** Both queue them in order of program time.

**Alternatives and limits.** A bid that reaches the player after playout has passed a later one is still out of order.

**No fix keeps the other promises.** Let bid A reach an API node whose links then stall for 3 s, and bid B reach the origin 100 ms later. Neither the origin nor a player can tell this from a run without A, so B plays at its time. What remains for A:

| Choice | Breaks |
|---|---|
| Deliver it after B, as now | The order. Its `time` still shows which came first |
| Date it after B | Its time, by which an auction is settled. That was WRONG-2 |
| Refuse it | The wait for a failover. Behind a slow link, every retry during a busy auction would be refused too |
| Hold B until every API node has answered | Delivery at the program time, by up to 9 s whenever one is unreachable |

No player can fix it alone: once it has delivered B, it can only deliver A later or drop it.

**Failed attempt.** The origin refused an event that preceded one already in an entry, and could hold each event first, so that distant ones caught up. Each cell is of 300 bids in 10 s, through three API nodes in turn, with one Go viewer on a running cluster. The farthest API node had a 220 ms round trip.

| Fault | Out of order, as now | Refused, no hold | Refused, 200 ms hold, two runs |
|---|--:|--:|--:|
| None | 0 | 38 | 0, 0 |
| 5% loss at that node for 8 s | 0 | 38 | 8, 4 |
| 500 ms of delay there for 8 s | 65 | 85 | 85, 78 |
| It is partitioned for 3 s | 28 | 58 | 27, 28 |
| The origin is paused | 1 | 27 | 1, 0 |

With refusals, no bid was out of order. But about every bid through the slow node failed for as long as the fault lasted, as its repeats would, and the earlier bidder lost to a later one. A bid that had waited for a new origin was refused too, which `TestOriginWithoutNotificationsSavesTheEventsOfAShowThatItContinues` forbids. That is worse than a late display of a saved bid, so the attempt was not kept.

**Cost.** None.

**Resolution.** The promise changed from the order of `time` to one order for everybody, that of the [sequence](../event-sequence.md).

**Tests.** The vectors of `internal/playback/eventqueue`, and `TestConcurrentBidsHaveOneOrderThroughAReplacementAndAKilledOrigin`.
