# `LivedgeCopiesMissing` did not fire for a missing copy

**Found by** the operations tester, a model. After the loss of a regional node without a spare, the survivors counted their streams as `healthy`.

**Cause.** A node judged only its own copy.

**Fix.** A stream with a lost replica that has no successor has the state `missing_copy`, which the existing rule matches. `LivedgeRegistryHasNoLeader` uses `absent`, because it had no series with all members down. That rule was not run in Prometheus.

**Cost.** A script that waits for only `healthy` also waits until the lost node is back or replaced.

**Test.** `TestStreamWithALostReplicaIsNotHealthy`.
