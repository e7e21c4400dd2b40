# A restore changed a site's limits

**Found by** the operator tester, a model. A site that had grown from 1 to 3 edges had 1,500 Mbit/s of backhaul in place of 900.

**Cause.** Old nodes kept the backup's shares, and new ones had those of the members file.

**Fix.** A site whose edges differ gets the limits of the members file, in equal shares. It costs nothing.

**Test.** `TestRestoreKeepsTheLimitsOfASiteThatHasChangedItsEdges`.
