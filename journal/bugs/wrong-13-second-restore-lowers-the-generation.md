# WRONG-13: a second restore of one backup can lower the generation

**Found by** the operator tester, a model. `ended` in generation 14,147 was followed by `live` in generation 3,505, so `part_index` misordered the webhooks.

**Cause.** Each restore skips a random number of generations.

**No fix.** Two restores of one backup differ only in their time, and a generation has 21 bits, since players need indexes below 2⁵³. A skip that grows by one a second exhausts them with a backup of 24 days. A slower one gives close restores the same generations, and so a part URL a second content, which is worse.

**Test.** Expected to fail: `TestEachRestoreOfOneBackupRaisesTheGeneration`.

**Fixed later** by [the restore command](../restore-command.md). The expected failure is an ordinary test.
