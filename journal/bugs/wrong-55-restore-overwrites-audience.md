# WRONG-55: a restore overwrote the archive's audience figures with 0

**Found by** the operator tester, a model. The parts were backed up during a show, which was archived afterwards. If its channel was deleted, the restored cluster replaced the show's figures in the archive with its own, which were 0. After crashes, that also hit a channel that was kept.

**Cause.** The log has no figures, so a catalog that is rebuilt from it has none. The list of complete shows and the show's own catalog were replaced without a merge. `AddArchived` took the figures only of a show that was longer in the archive.

**Fix.** All three keep the more complete figures, as the replicas' copies do.

**Cost.** None.

**Test.** `TestRestoreKeepsTheArchivedAudience` failed before the fix, for a deleted and for a kept channel.
