# HANG-4: removing a running member stopped the registry

**Found by** the operator tester, a model. One of three members was lost. The removal of another got 204, and left one working voter of two.

**Cause.** Nothing checked the members that remain.

**Fix.** The removal of a reachable member gets 409 unless a majority of the remaining ones is ready. The same tester passed the first version with two concurrent removals, so the count is now part of the compare-and-swap. A member that fails after the check can still leave the registry without a quorum.

**Cost.** A new member must be ready before it can make up that majority.

**Test.** `TestRemovalKeepsAQuorumOfTheRegistry` and `TestRemovalChecksTheQuorumOfTheMembershipThatItReplaces`.
