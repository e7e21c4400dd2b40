# LOSS-12: a time in the future stayed in the timeline

**Found by** the hosts, storage and links testers, all models. After a burst or a short clock error, frames were discarded or hosts refused until the clock reached that time.

**Cause.** Each entry advanced capture time by a quarter of its length, even beyond the present. The last entry's time and the current session's time were trusted however far ahead they were.

**Fix.** That advance stops at the present. An entry from the future discards no frame, and a session from the future refuses no host. The cutter's timeouts and waiting events move back with cluster time.

**Cost.** Entries of a burst can be as little as 1 µs apart in program time.

**Tests.** `TestHostAfterABurstLosesNoFrame`, `TestTimelineRecoversFromAClockThatWasAhead`, `TestSessionFromTheFutureDoesNotRefuseLaterHosts`.

## Recordings and expiry after the step

A scan of the index stopped at the first entry at or after `to`, which hid everything after an entry from the future. And each entry's creation time was at least the last one's, so every later part expired a day late after a step of a day.

An origin now lets that time decrease, but only as far as its monotonic clock shows that the wall clock had run ahead. Without that bound, a clock that falls behind would expire the channel's whole history on a replica that copied the entries later. A replica expires everything before its last expired entry. It also tells a reader where the time decreased or stood still, and the scan continues there. Scanning every range to the end of the log was rejected for its cost.

## A clock that was behind at the start

The second core tester, a model, started an origin while cluster time was 2 h behind, and then drained the replicas. The new replicas expired the channel's whole history: the origin had taken its first reading for the truth, and lowered the creation times. Requiring that the process saw the step ahead fixed that case. The loss remained if the clock was corrected and then fell behind again. Now any record from a time that the process has never read raises the bound. `TestOriginThatStartsWithAClockBehindExpiresNoPartWhenTheErrorReturns`.

That bound is only as recent as the node's newest record at its start. If the same error returns in the life of such a process, a replica that copies the parts afterwards can expire them early by the age of that record.

## A recording lacked the frames from a clock that was ahead

The same tester found that a recording ended at the time of the request, whatever `to` said, so frames with a capture time in the future were missing. The scan already ends at the last entry saved at the request, so that limit is gone. The manifest still reports the step ahead as an `off_air` gap. `TestRecordingHasAShowFromAClockThatWasAhead`.

## Still open

An origin whose process did not see the step ahead cannot tell the correction from an error, and its parts expire late by that step. A first version trusted such a process, which would have expired parts early after a start with a clock behind. `TestPartsOfAnOriginThatStartedWithAClockAheadExpireOnTime` is an expected failure.

**Tests.** `TestPartsAfterATransientClockStepExpireOnTime`, `TestClockThatFallsBehindExpiresNoPart`, `TestScanFindsEntriesAfterAClockStep`.
