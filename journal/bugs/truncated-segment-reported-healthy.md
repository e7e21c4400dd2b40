# A node with truncated segments reported healthy

**Found by** the history tester, a model. It halved each node's segments in turn, and waited for `healthy` in between. About 14 s of acknowledged media were then gone.

**Cause.** A start trusted a segment's table, also for frames beyond the end of the file. The replica missed nothing, and so repaired nothing.

**Fix.** Such a table is rebuilt by a scan, and the catch-up then lists the lost slots as missing. Damage that keeps a sealed segment's size is still found only by a read.

**Cost.** A start parses each table twice.

**Test.** `TestTableOfATruncatedSegmentIsRebuilt`.
