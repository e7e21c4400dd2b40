# After a restore, a node with the only copies could be removed

**Found by** the operator tester, a model. A channel's replicas were drained during a backup. Two seconds after the restore, the old nodes showed `drained`, and their removal destroyed the recordings.

**Cause.** `drained` and the removal counted only the holders in the registry. The new replicas were still fetching from nodes that it no longer listed.

**Fix.** A node that starts with parts of a channel that does not list it reports that channel itself, until two repaired replicas have searched its disk or the parts have expired. The API adds these to `replica_count`.

**Cost.** A drained node that restarts is not `drained` until it has read the registry and reached those replicas.

**Test.** `TestRestoredNodeCountsAChannelUntilItsReplicasHaveCopiedIt`.
