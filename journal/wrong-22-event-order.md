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

**Cost.** None.

**Tests.** `TestEventsAreDeliveredInOrderOfProgramTime` and `player/test/event-queue.test.ts`. `TestEventThatArrivesAfterItsTimeIsDeliveredInOrder` is an expected failure.
