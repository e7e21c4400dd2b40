# Players delivered no bid after a new generation in a busy auction

**Found by.** The history tester, a model.

**Symptom.** After two replicas restarted, at 74 bids a second, 6 of 6 viewers got no bid in the remaining 43 s.

**Cause.** A hole across generations has no end time. Each page reached the live edge, was full and named a next one, and later events waited for all of them.

**Fix.** Both players stop at the first page that ends 2 s after they noticed the hole.

**Cost.** None. In such an auction, bids wait about 2 s once.

**Tests.** `TestHoleWithoutAnEndIsRecoveredAlthoughEveryPageIsFull` and `player/test/event-queue.test.ts`.
