# SEC-3: a node that moved to a new host brought back a revoked token

**Found by** the operator tester, a model. The token had been revoked only on the hosts, and created channels at the moved node.

**Cause.** `PUT /v1/nodes/{name}` checked the fingerprints of secrets only for a new name.

**Fix.** It also checks them when the peer address changes.

**Test.** `TestMovedNodeWithARevokedSecretIsRefused`.
