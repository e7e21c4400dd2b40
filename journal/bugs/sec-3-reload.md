# SEC-3: a revoked token returned after a typo

The operator tester, a model, found it.

**Cause.** Secrets were read only on use, so an idle node's last valid content predated the rotation.

**Fix.** Files are read each second.

**Test.** `TestRevokedTokenStaysRevokedAfterAnInvalidEditOnAnIdleNode`
