# LOSS-46: a spare's empty chunk log outvoted the only copy

**Found by** the core tester, a model. An origin and a follower crashed, the channel was deleted, the origin restarted, and a spare replaced the follower. The archive lacked the last 1 to 5 viewed frames of each track in 4 of 6 channels.

**Cause.** A released chunk is on two replicas, so the deletion believed any majority without chunks. But repair copies no chunk log: the spare and the third replica were such a majority. The fetch after a long outage made the same assumption.

**Fix.** A deletion writes its tombstone only when every replica that is not removed has answered that it has no chunks. The fetch waits for every replica that the transport does not find silent. The tester's case then held, in one run.

Trusting a majority until the first change of replicas was rejected: a replica with a new disk is the same case, and the record does not show it.

**Cost.** With an archive, the ID of a channel that is deleted while one of its replicas is down stays in use until that replica returns, is replaced or is removed. The deletion itself applies at once, and takes 2 s longer. A show on a channel that was idle for 5 minutes waits for the farthest replica, not the nearest.

**Tests.** `TestDeletionWaitsForTheOnlyReplicaWithUnsavedFrames`, `TestOutageFramesAreFetchedFromTheSlowestReplica`.
