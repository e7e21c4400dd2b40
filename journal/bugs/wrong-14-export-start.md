# WRONG-14: an export in late media started 12 s early

The hosts tester, a model, found it.

**Cause.** Entries do not state the keyframes of late parts.

**Fix.** The plan reads those parts, at most 12 s of them.

**Test.** `TestExportOfLateMedia`
