# WRONG-54: a restored replay had no picture and no gap

**Found by** the operator tester, a model. Without an archive, `shows` was copied 60 s after `parts`, in the documented order. After the restore, the shows of that minute had replays that answered 200 with no picture and no gap.

**Cause.** The catalog was ahead of the log, and only an upload gave a segment its gaps.

**Fix.** Without an archive, the first request after a restore looks up the first and the last source entry of each earlier segment. One that lacks either gets `expired` gaps in `show.json`. A show that has lost every frame stays listed without a replay, and its files answer 410. The procedure now copies `shows` first, so that the catalog is behind the log and continues from it.

**Rejected.** Closing or truncating the lost shows: a closed show makes the catalog drop the late frames of earlier ones, which a restored chunk log can still supply.

**Cost.** The optional catalog fields `checked_cluster_id` and `lost`. A request for the list or for an earlier show can wait up to 3 s for the comparison, and `show.json` answers 503 while that is incomplete.

**Test.** `TestReplayReportsTheMediaThatARestoredLogLacks` failed before the fix.
