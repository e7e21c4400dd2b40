# LOSS-16: `init` overwrote the authority's key and the secrets

**Found by** the operator tester, a model, by reading. After the top-level `ca.pem` was deleted, `init` replaced `ca-key.pem`. After a top-level secret was deleted or emptied, it gave every node a new one. Its own error for conflicting edits tells the operator to delete copies.

**Cause.** A missing top-level file was taken for a first run. An edit was spread before anything had parsed it.

**Fix.** `init` finds the current content of all three files among their copies, validates it, and only then writes. With no copy left in a directory that was used before, it stops. It never writes over `ca-key.pem`.

**Cost.** Deleting a secret no longer rotates it.

**Tests.** `TestDeletedTopLevelFileIsRestoredFromACopy`, `TestFileWithoutAnyCopyIsNotCreatedAgain`, `TestAuthorityKeyIsNeverOverwritten`, `TestInvalidEditReplacesNoCopy`.
