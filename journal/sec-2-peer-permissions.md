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
