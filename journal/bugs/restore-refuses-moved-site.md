# A restore refused every backup from before an edge site changed its region

**Found by** the operator tester, a model.

**Cause.** The rule that protects the regions of replicas applied to every role.

**Fix.** It applies to regional nodes only. The others get the region of the members file. It costs nothing.

**Test.** `TestRestoreAcceptsAnEdgeSiteInAnotherRegion`.
