# LOSS-2: a sole registry member on an old disk started a second registry

**Found by** the operator tester, a model. It was ready, a key's revocation never answered, and the old key went on saving.

**Cause.** The member compared its log with the regional nodes only if the log was empty.

**Fix.** A member whose log needs no other member's confirmation now makes that comparison at every start. It stays in recovery if a directory is newer than its log.

**Cost.** A sole member needs a majority of the regional nodes at each start.

**Test.** `TestSoleMemberWithAnOldDiskStartsNoSecondRegistry`.
