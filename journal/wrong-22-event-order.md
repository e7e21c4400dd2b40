# WRONG-22: players delivered concurrent bids out of order

**Found by.** The history tester, a model.

**Symptom.** With bids through API nodes in six regions and no fault, 22 of 2,024 deliveries came after a bid with a later time.

**Cause.** A bid from a distant API node reaches the origin after its media was cut, and goes into the next entry with its earlier time. Both players queued events in order of arrival.

**Fix.** Both queue them in order of program time.

**Alternatives and limits.** A bid that reaches the player after playout has passed a later one is still out of order. To exclude that, every event would wait for the slowest API node and for a failover, or a delayed bid would lose its time, by which an auction is settled.

**Cost.** None.

**Tests.** `TestEventsAreDeliveredInOrderOfProgramTime` and `player/test/event-queue.test.ts`. `TestEventThatArrivesAfterItsTimeIsDeliveredInOrder` is an expected failure.
