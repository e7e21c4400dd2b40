# WRONG-8: viewers missed the last event and `ENDLIST` after `/end`

**Found by.** The API and edge testers, both models.

**Symptom.** Behind nginx, 21 of 30 viewers got 410 in place of `ENDLIST`. Half of the viewers in a failover missed the last event.

**Cause.** Only open connections had a delay before the channel closed.

**Fix.** The delay belongs to the node, from when it learns of the end, and covers every request but a new join, also at a node that has yet to subscribe. It is 1.5 s in place of 1 s.

**Alternatives and limits.** A viewer that is away for longer gets 410 for media, because delivery must stop within 2 s. The clients tester, a model, found that such a viewer lost the last events, since `events` answered 410 too. It now answers for an ended channel.

**Cost.** Delivery stops 0.5 s later.

**Tests.** `TestNewConnectionGetsTheLastEntriesOfAnEndedChannel`, `TestViewerThatMissedAnOperatorsEndGetsTheLastEvents`.
