# `init` dropped a running registry member

**Found by** the operator tester, a model. After one of five regions was removed, a member got no new certificate, and a rotation locked it out.

**Cause.** The default of `registry_nodes` fell from 5 to 3.

**Fix.** The default keeps every existing member of a listed region.

**Test.** `TestRemovalOfARegionDropsNoOtherRegistryMember`.
