# SEC-2: every certificate had every right

Found by the tester who followed up leads, a model. A removed controller with a revoked API token read a private recording, set a stream key and deleted the channel. So did an edge whose own `members.json` called it a controller.

**Cause.** A link checked only that the cluster's authority had signed the certificate. Each node took its role from its own file.

**Fix.** The transport checks each call and message against one table of roles, with the role from the receiver's directory. A role in the certificate was rejected: existing certificates have none, and it would not express a removal. Three cases needed more:

- A removed registry member votes until its vote is removed, so the registry accepts Raft from the voters of its log.
- A stale node may know no current member. At first only a registry member with an empty disk accepted unknown names. The operator tester, a model, then paused a region during a growth: it refused the new members for good, and three of five had no quorum. Now the membership lists removed names, and any node that has been stale for 5 s takes a newer membership from a peer that it has never heard of (`TestStaleNodeLearnsTheMembersOnlyFromANodeThatWasNeverRemoved`).
- Recovery asked every node that the log had ever named, and adopted the log with the highest term. It now uses only members and voters.

Edges no longer get the webhook's secret, and `/readyz` fails on a node that is not a member or has another role than the registry says.

**Cost.** One map lookup for each message. A node must be registered before it works. A node that is cut off from the registry and from every regional node learns of a removal late.

**Tests.** `TestRemovedNodeCannotChangeTheCluster`, `TestMethodsRefuseEdgesAndRemovedNodes`, `TestMessagesNeedTheSendersRole`, `TestRegistryRefusesOtherRolesAndRemovedMembers`, `TestRecoveryIgnoresTheLogOfARemovedMember`, `TestMemberWithEmptyDiskCatchesUpFromUnknownMembers`, `TestEdgeDoesNotGetTheWebhookSecret`. The controller's test fixture served the API from an edge, and now does so from a registry node.

## Unknown certificates

A stale node took a membership from any certificate that it had never heard of: one that was never registered, one that an earlier release had removed, or a later edge that called itself a controller.

**Fix.** The node that registers another now signs that, and the membership keeps the signature. A stale node requires a chain of them from a member that it knows and that is no edge. Asking the known members first was rejected, since a partition defeats it.

**Cost.** The membership keeps a certificate and a signature for each registered node other than an edge. There is no chain for nodes that an earlier release added, or across a rotation of the authority. A node that then knows no running member needs the current `members.json` in place of its saved directory.

**Changed tests.** `TestStaleNodeLearnsTheMembersOnlyFromANodeThatWasNeverRemoved` and `TestMemberWithEmptyDiskCatchesUpFromUnknownMembers` had members that nobody had registered. They now have endorsements, and the first has five more cases that must be refused.

## A missed removal

**Attempt.** A removal reached a node only through its sources, and was saved up to a second later. The API now sends the membership to every member, and answers once those that it reaches have saved it. A stale node also takes a newer membership from any regional or registry member that connects to it. A removal takes up to 2 s longer while a member is silent. Tests: `TestRemovalReachesAMemberWithoutASource`, `TestStaleNodeLearnsOfARemovalFromAPeerThatIsNotItsSource`.

**Open.** A node that has had no contact with an informed member still trusts the removed node. Take a partition with only those two on one side. The stale node receives the same messages whether or not the other side commits the removal, so it must act the same in both cases. Each way out breaks another promise:

| Rule | Breaks |
|---|---|
| Trust a peer only under a lease from the registry | Shows, failover and recordings go on while the registry is down |
| Confirm a removal only once every member has it | A lost site or a lost edge prevents no withdrawal of access |

`TestStaleNodeRefusesANodeWhoseRemovalItHasMissed` is the expected failure.

A rotation of the authority does reach a stale node, through its files, and [ends its link](sec-links-outlast-their-authority.md) to the removed one.

The expected failure was later [replaced](../restore-command.md#sec-2) by a test of the bound that holds.
