# WRONG-13: a saved part got a second content after a replacement

**Found by** a developer of an unshipped branch, a model. It has shown only in the simulation, where the test from that branch failed with "announced a second content".

**Cause.** An origin asks a quorum before it writes video under an inherited entry, and counted the answers by node. If a follower was replaced meanwhile, its answer and its successor's made a quorum of one seat. The only replica with the saved part was never heard.

**Fix.** A change of the replica set drops the answers of the node that lost its seat.

**Cost.** The origin asks the successor again, up to 5 s later.

**Test.** `TestOneSeatReportsOnceAcrossAReplicaChange`.
