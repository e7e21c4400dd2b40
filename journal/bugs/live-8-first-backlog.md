# LIVE-8: a first show saved its backlog slowly

**Found by** the hosts tester, a model. After an 80 s outage at the start of a channel's first show, live audio started 13.9 s late.

**Cause.** An empty log's top is the zero record, whose index equals the first index of generation 0. The follower took that entry's term for 0 until its flush, parked the burst behind it and kept 64 entries. The origin resent ten at a time.

**Fix.** An empty log has no top. Live audio then started after 0.7 s, in one run. It has no cost.

**Test.** `TestFirstEntryOfEveryGenerationIsAParentBeforeItsFlush`.
