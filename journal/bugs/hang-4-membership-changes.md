# HANG-4: documented changes of membership stopped nodes

Found by the operator tester, a model. A restarted edge never served after the regional nodes were replaced. Removing the follower of two members stopped the registry. `up` could not restart after a drain or a removal.

**Cause.** Edges knew only their first `members.json`. The leader stopped addressing a voter that had left the membership. `up` waited for the readiness of every node in the topology.

**Fix.** Every node saves the membership, and an edge without a directory also asks the registry members. The leader addresses a removed node while it is a voter. `up` does not wait for a removed node, or for a drained one that is running.

**Cost.** Edges and controllers write one file in `data_dir`.

**Tests.** `TestRestartedEdgeKnowsTheNewRegionalNodes`, `TestFollowerOfTwoMembersCanBeRemoved`, `TestClusterRestartsWithADrainedEdgeAndARemovedMember`.

**An edge that kept running.** The core tester, a model, paused an edge while all regional nodes were replaced. It never recovered, since only an edge without any directory asked the registry. Now every edge does whose directory is not current. Test: `TestStaleEdgeAlsoAsksTheRegistry`.

**A restart right after a removal.** The core tester, a model, removed a dead member and killed the other two at once. They stayed in recovery, because the 204 came before the dead one had lost its vote. A change of the membership now waits for that, about 100 ms and a round trip. Test: `TestMembersRestartRightAfterTheRemovalOfADeadOne`.

**A running member that is added again.** Found while tracing a new test that failed now and then. The member learned its new Raft ID only from a heartbeat, and if the leader stepped down first, no leader could be elected without its vote. It now also takes the ID from its directory. That needed a second fix: a removed member never forgot its leader, and so took its directory as current. Test: `TestMemberThatIsAddedAgainLearnsItsIDWithoutALeader`.

That was not the flaky test's cause, though. A dump of the members' state showed that a member which was no voter in its own log failed every fence, because the fence was a Raft response from itself. Another member's recovery then waited for it for good. The response now names a voter. Test: `TestMemberThatIsNoVoterCanBeFenced`.

**A member that took its own removal.** The operator tester, a model, removed one of two members through the controller of its region, and stopped it after the 204. The controller had called that member, which did not wait, because its log may never have the removal of its vote. It now waits until another member refuses its calls. Test: `TestMemberThatTookItsOwnRemovalCanStopAtOnce`.

**An empty disk after every host has moved.** The same tester found that such a node never becomes ready. It had no address that worked, nothing had to dial it, and it answered a peer that did with datagrams to the old address. Now a source dials each of its followers that has no link, and a hello's address wins if it comes from a newer membership. The cost is one field in the hello, and dials to members that are down. Test: `TestNodeOnAnEmptyDiskBecomesReadyAfterEveryPeerHasMoved`.

**A dead regional node without a spare.** The operator tester, a model, could not remove one, and so could not revoke its certificate: it stayed a replica of every channel. The API now removes a draining, unreachable replica that has no spare, if the other two replicas of each of its sets answer. The name keeps its seat until a node is added, so it cannot be registered again in another replica's region. The cost is that a cluster with regional nodes in only two regions creates no channel. Tests: `TestDeadRegionalNodeCanBeRemovedWithoutASpare`, `TestDrainingReplicaCannotBeRemoved`.
