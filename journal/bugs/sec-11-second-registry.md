# SEC-11: members on bad disks started a second registry

**Found by** the operations tester, a model. All members returned on empty disks, or on the `registry.log.restored` of an earlier restore. Every node was ready, an existing channel was 404, and a revoked key published.

**Cause.** Recovering members confirmed each other's logs. Only a sole member compared its log with the regional nodes' directories.

**Fix.** One rule replaces the two special cases. A reply says whether its member runs Raft. Unless such members make up the recovery's quorum, the log must reach the revision of a majority of the regional nodes. That also covers old disks on all members (R25), unless the regional disks went back too.

**Rejected.** Comparing only logs without entries, as the review proposed, misses the leftover restored log. Deleting that file is impossible for a command that runs offline. Asking the regional nodes at every start would make one member's restart depend on them.

**Cost.** A first start, a restore and a restart of several members at once need a majority of the regional nodes. The new method `directory.get_membership` keeps that from downloading every directory.

**Regression.** The tester of the fix, a model, lost a site with half of the regional nodes, and cut the power of the others. The registry stayed down with intact logs. Every node of a majority of the regions is now a quorum too (`TestMembershipIsConfirmedWithoutTheLargestRegion`, which failed first). Two such quorums need not share a node with a majority, which does not matter: any regional node with a later revision exposes an outdated log.

**Tests.** `TestMembersWithOutdatedLogsStartNoSecondRegistry`, `TestRestartOfOneMemberNeedsNoRegionalNode`.
