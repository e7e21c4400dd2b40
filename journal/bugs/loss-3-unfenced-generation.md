# LOSS-3: a new generation did not fence the old one

**Found by** the storage and history testers, both models. A partition left two replicas on one side, and the third with the registry on the other. Both sides saved. The old generation's parts expired early and were missing from recordings, and it accepted a revoked key.

**Cause.** 20 s of silence counted as proof that two replicas had stopped.

**Fix.** A generation starts only when all but one of the old stream's nodes have confirmed a seal. Replaced nodes count, since two of them may not have heard of the change. The seal needs no write: a node that restarts catches up from a sealed or restarted peer, and is sealed again.

A lease from the registry was rejected by reasoning. Two replicas cannot tell this partition from a lost site during a registry outage, in which shows must go on.

**Why the simulation missed it.** The decision was in the service, outside the simulated machine, and no schedule separated two replicas from the third for long. It is now `Status.Fenced`. The simulation does not run the second generation: it fails if the first saves anything that was appended after a second could have started.

**Cost.** A channel with two silent replicas is off air until one of them runs again, on any disk. It used to continue after 20 s.

**Tests.** `TestGenerationStartsOnlyOnceTwoReplicasHaveSealedTheLast`, `internal/storage/replication/fence_test.go`, and the planted bug "start a generation without a fence".

## A race in the test

The first test failed once under CPU load: `Acquire` returned an origin where it should time out. The test stops the origin and then a follower, which can elect the third replica in between. That replica keeps its role in the old generation for the 300 ms of its isolation timeout, and can save nothing. With that election forced, 4 of 4 runs failed in the same way and the generation stayed 1, so the fence held. The test now waits until the third replica knows no origin.
