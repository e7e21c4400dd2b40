# One bad link let `DELETE` remove a running node

**Found by** the operator tester, a model. A draining node with a replica and a host was removed as dead. A registry member's removal skipped the check of the quorum in the same way.

**Cause.** The API node believed its own health call.

**Fix.** For a regional node or registry member that does not answer, it has every other node except edges relay the call. Any answer counts as the node's. Without a reply from a witness, the request gets 503.

**Rejected.** Checking the quorum for dead members too would block the removal of two members that were registered and never started.

**Cost.** A dead node's removal takes up to 4 s longer. During an upgrade it needs a second upgraded node.

**Tests.** `TestLinkFaultAllowsNoRemovalOfARunningReplica`, `TestLinkFaultAllowsNoRemovalOfTheRegistrysQuorum`, `TestRemovalOfAnUnreachableNodeNeedsAWitness`.
