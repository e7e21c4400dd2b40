# LIVE-8 (K27): an event with a new ID gets 503 after two replicas are lost (open)

**Found by** the API tester, a model. The show was live in a new generation, and a bid with a new `id` got 503.

**Cause.** The origin checks an ID against the last five minutes of the log. With one replica silent and one restarted, the earlier generation cannot be scanned. [HANG-18](hang-18-site-loss-and-restart.md) explains why the remaining replicas cannot prove that the ID is unused.

**Test.** `TestEventWithANewIDIsSavedAfterTwoReplicaLosses`, an expected failure. It stops two replicas, restarts one, waits until the show is live, and gets "too few replicas can answer".

**Why no store of IDs can fix it.** A bid must get 201 while one of three sites is unreachable, so only two sites can have its ID. If one of them is then silent and the other returns on an old disk, the running nodes are in the same state as if the bid had never been sent. Saving a new ID in one history saves a repeated one twice in the other.
