# LIVE-6: lowest renditions returned late under a cap that they fit

**Found by** `regional-degradation-without-replica`, and traced by a model in the link's simulation.

| Cause | Fix |
|---|---|
| A link that shed only its last channels had an urgency near 0.75, and one that shed none 0.72, so their shares hardly moved | Shedding any lowest rendition gives at least 0.86 |
| A link's own drain built a backlog, which shed lowest renditions again | That time does not count while they fit the budget |

Of 96 onsets, 26 took 5 s or more, and now 7 do, up to 7.9 s. Those are not traced.

| Failed attempt | Result |
|---|---|
| An urgency of at least 0.91 | 5 of 96, but a longer path with jitter recovers late in 8 of 100 seeds, against 3 |
| Less urgent links yield faster, or grow more slowly | 32 and 20 of 96 |

**Cost.** A channel's key counts less between links.

**Tests.** `TestLowestRenditionsReturnWithinFiveSecondsOfACapThatTheyFit`, and the expected failure `TestLowestRenditionsReturnWithinFiveSecondsAtEveryOnset`.
