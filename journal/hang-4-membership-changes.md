# HANG-4: documented changes of membership stopped nodes

Found by the operator tester, a model. A restarted edge never served after the regional nodes were replaced. Removing the follower of two members stopped the registry. `up` could not restart after a drain or a removal.

**Cause.** Edges knew only their first `members.json`. The leader stopped addressing a voter that had left the membership. `up` waited for the readiness of every node in the topology.

**Fix.** Every node saves the membership, and an edge without a directory also asks the registry members. The leader addresses a removed node while it is a voter. `up` does not wait for a removed node, or for a drained one that is running.

**Cost.** Edges and controllers write one file in `data_dir`.

**Tests.** `TestRestartedEdgeKnowsTheNewRegionalNodes`, `TestFollowerOfTwoMembersCanBeRemoved`, `TestClusterRestartsWithADrainedEdgeAndARemovedMember`.

**An edge that kept running.** The core tester, a model, paused an edge while all regional nodes were replaced. It never recovered, since only an edge without any directory asked the registry. Now every edge does whose directory is not current. Test: `TestStaleEdgeAlsoAsksTheRegistry`.
