# LOSS-20: lost hosts overrode a restored cluster

**Found by** the cluster fixer, a model, as the rest of [an earlier bug](sec-lost-host-returns-after-a-restore.md). Four cases showed on real processes:

| Case | Effect |
|---|---|
| An edge starts on an empty disk while only the replaced hosts run | It serves a private channel without a token, and knows no later channel |
| A lost host that was not replaced boots at its registered address | Its edges serve a private channel without a token |
| The replaced hosts boot before their successors | The restore does not complete |
| The same with a backup from an earlier release | The restore does not complete. The operator tester, a model, also saw that with no returning host |

**Cause.** A lost host has a valid certificate and higher revisions, and only the choice of an address looked at the restore. A log from an earlier release was always taken for an upgrade.

**Fix.**
- Restore IDs rise, and each has the backup's last revision. The transport keeps no link between a restored node and one with undone changes, which covers the directory, Raft and replication in one place. A node that dials a member and learns that it is such a node closes every link. An accepted connection cannot cause that, since it may come from a trial restore.
- `init` records replaced addresses in `members.json`, and no node takes one from a hello. Only changes since the node got its own address count. Otherwise a topology that moves all hosts at once could not be applied host by host.
- A member with an earlier release's log asks the regional nodes and the other members before its recovery. Equal logs and no directory anywhere mean a restore. Equal logs alone were rejected, because compaction can produce them. The first version took one empty regional node as proof, and the operator tester, a model, showed an upgrade that it mistook for a restore. It now needs majorities of both (`TestUpgradeBesideAnEmptyRegionalNodeIsNoRestore`). A verifying tester, a model, then upgraded a member whose `members.json` named no running node, and it waited for ever. A file that lacks the log's addresses now means an upgrade after 5 s without those majorities (`TestUpgradedMemberWithAnOutdatedMembersFileBecomesReady`). It cannot decide at once, because an earlier release's `init` recorded no moves (`TestBackupOfAnEarlierReleaseIsRestoredAfterAMoveThatInitDidNotRecord`).

**Cost.** Two fields in the hello, one in the membership, one in `members.json`, and one method. A member's first start after an upgrade waits for the regional nodes to answer or time out. A restore needs the same release on every node, since an earlier one drops the ID from the directories that it passes on.

**Tests.** `TestNodeWithUndoneChangesLosesItsLinks`, `TestNodeWithoutADirectoryTakesNoReplacedAddress`, `TestMembersFileListsTheAddressesThatWereReplacedDuringANodesLifetime`, `TestBackupOfAnEarlierReleaseIsRestoredOnOtherHosts`, `TestUpgradeOfMembersWithEqualLogsIsNoRestore`.

**Open.** Both cases need a lost host whose address the members file does not list as replaced.
- An empty node copies its directory while neither has reached a restored node. Both then have the same files and messages as during an outage of the registry, in which an edge must start. Each closes its links once it reaches a restored node. Expected to fail: `TestEmptyNodeRefusesALostHostWhileBothAreCutOffFromTheRestoredCluster`.
- The host runs an earlier release, whose hello has no revision.

**Fixed later** by [the restore command](../restore-command.md). The expected failure is an ordinary test.
