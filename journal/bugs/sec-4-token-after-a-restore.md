# SEC-4: after a restore, a deleted channel's token opened its successor

**Found by** the operator tester, a model. The token was from a generation after the backup.

**Cause.** The restore lowered the generation, so the token's was above that of the deletion.

**Fix.** A token from the API also has the claim `signed_at`, which must not precede the deletion by 2 s or more. `iat` was rejected for this, since it is sufficient alone and two clocks differ.

**Cost.** About 30 bytes in each token.

**Test.** `TestTokenOfAnUndoneGenerationDoesNotOutlastADeletion`.

**Tokens of an earlier release.** The same tester found that an upgraded edge refuses a token that a node of an earlier release has signed for a reused ID. That token can have the same bytes as one for the deleted channel, so no edge can accept only one of them. During an upgrade, tokens must come from upgraded nodes.
