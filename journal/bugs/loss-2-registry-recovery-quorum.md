# LOSS-2: registry recovery counted the members file

Found by the storage and operator testers, both models. After growth from three to five members, two crashes and an empty disk lost confirmed channels. After a replacement no original member could restart. Members that first started with different files disagreed.

**Cause.** Before Raft starts, a node knew only `members.json`, and recovery took its quorum and addresses from there. Different first snapshots have the same index and term, and each member kept its own.

**Fix.** Recovery replays the most up-to-date log that it has seen. It needs a quorum of the voters at the commit index and after each later change, and starts again if a reply changes them. A log without entries needs every reply, and ties between first snapshots are broken by content. Using only the member's own log was rejected: an empty disk has none.

**Cost.** A first start needs all members. The log is decoded once more at each start.

**A sole first member.** The core tester, a model, grew a registry from one member to three and emptied the first one's disk. Its members file named nobody to ask, so it led an empty registry and confirmed channels that later vanished. A sole member without entries now takes the membership from a majority of the regional nodes first, and any member without entries waits for a log if its directory names further members. A first start with one member therefore needs those regional nodes.

**A change of voters.** Found by reading, and not reproduced as a loss. Raft counts the previous voters until it has applied a change, so they could commit an entry behind it, which a recovery among the new voters could miss. The leader now defers proposals until it has applied the change, which takes one round trip.

**Tests.** `TestRecoveryQuorumFollowsTheGrownRegistry`, `TestMemberRestartsAfterOthersWereRemoved`, `TestMembersAgreeOnOneOfTwoMembersFiles`, `TestFirstMemberOfAGrownRegistryDoesNotLeadAloneOnAnEmptyDisk`, `TestLeaderAppendsNothingBehindAnUnappliedVoterChange`.
