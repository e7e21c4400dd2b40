# `init` dropped the running node and kept the removed one

**Found by** the operator tester, a model. After the removal of `r1-regional-0` and a lower `nodes`, `init` dropped `r1-regional-1`, and a restore left the region without a regional node.

**Cause.** A lower count dropped the highest indexes. The topology is the same whichever node was removed, so no rule can be right for both.

**Fix.** `init` refuses such a count until only the remaining nodes have a directory under `nodes/`. From the same tester's leads: a region that is inserted before the others no longer takes the place of a registry member.

**Cost.** One more step for a removed node whose host stays listed.

**Tests.** `TestLowerCountDropsOnlyTheNodeWhoseDirectoryIsDeleted`, `TestRemovalOfARegionDropsNoOtherRegistryMember`.
