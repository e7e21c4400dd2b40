# LOSS-2: registry recovery counted the members file

Found by the storage and operator testers, both models. After growth from three to five members, two crashes and an empty disk lost confirmed channels. After a replacement no original member could restart. Members that first started with different files disagreed.

**Cause.** Before Raft starts, a node knew only `members.json`, and recovery took its quorum and addresses from there. Different first snapshots have the same index and term, and each member kept its own.

**Fix.** Recovery replays the most up-to-date log that it has seen. It needs a quorum of the voters at the commit index and after each later change, and starts again if a reply changes them. A log without entries needs every reply, and ties between first snapshots are broken by content. Using only the member's own log was rejected: an empty disk has none.

**Cost.** A first start needs all members. The log is decoded once more at each start. Not covered, and not reproduced: an entry that the previous voters committed just after a change of voters, if one of them then loses its disk before the entry spreads.

**Tests.** `TestRecoveryQuorumFollowsTheGrownRegistry`, `TestMemberRestartsAfterOthersWereRemoved`, `TestMembersAgreeOnOneOfTwoMembersFiles`.
