# WRONG-13: a disk replacement after a restore reused part URLs

**Found by** the operator tester, a model. A channel that was created through the replaced member got generation 0.

**Cause.** Only a member with the restored log committed the generation floor, at its first change of a channel.

**Fix.** It commits the floor as soon as there is a leader, and is not ready before.

**Test.** `TestMemberWithAnEmptyDiskReusesNoGenerationAfterARestore`.
