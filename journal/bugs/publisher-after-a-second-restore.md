# A publisher waited for ever after a second restore

**Found by** the operator tester, a model. A second restore of one backup can give a lower generation than the first. A connected host then neither published nor failed.

**Cause.** A session never returns to an earlier generation, which cannot know what a later one has saved.

**Fix.** When every replica has answered from an earlier generation for 15 s, the publisher stops with `ErrClusterRestored`. Continuing was rejected, because those replicas could also be a stale set.

**Cost.** The backlog is not saved, and the application must start a new publisher. An encoder behind a gateway gets one when it reconnects.

**Test.** `TestPublisherStopsOnlyIfEveryReplicaHasAnEarlierGeneration`.
