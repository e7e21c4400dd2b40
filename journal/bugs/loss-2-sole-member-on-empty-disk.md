# LOSS-2: a sole registry member on an empty disk started a second registry

**Found by** the operator tester, a model. Revisions began again at 1, so a new channel got 201 and then 404.

**Cause.** The member asked the regional nodes only whether the registry had grown.

**Fix.** It also stays in recovery if one of their directories has any change. The operator restores a backup.

**Test.** `TestSoleMemberWithAnEmptyDiskStartsNoSecondRegistry`.
