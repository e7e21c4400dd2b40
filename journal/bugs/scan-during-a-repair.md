# A site loss during a drain stopped recordings, and bids with an ID

**Found by** the history tester, a model. Both answered 503 for as long as the joining replica copied its history.

**Cause.** A scan needed the ranges of two repaired replicas. One that is still copying knows its slots from the catch-up, but not their times, so its range could start too late.

**Fix.** It now reports the first entry that it lacks. The scan starts there, or after the last entry that any replica knows to be older than the range or the retention. An entry that no running node has fails the scan as unavailable. With a quorum, a scan also no longer waits for a silent replica, which took up to 3 s for each generation.

The first version used index 0 for "none". A real channel starts there, so the core tester, a model, got 404 for a saved recording. `TestFirstMissingEntryMayHaveIndexZero` and `TestRangeIncludesAnUncopiedEntryAtIndexZero` cover that.

**Cost.** Five more fields in the answer to a range request. Earlier versions ignore them.

**Test.** `TestScanSucceedsAfterASiteLossWhileAReplicaCopiesItsHistory`.
