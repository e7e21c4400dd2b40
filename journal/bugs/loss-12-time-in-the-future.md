# LOSS-12: a time in the future stayed in the timeline

**Found by** the hosts, storage and links testers, all models. After a burst or a short clock error, frames were discarded or hosts refused until the clock reached that time.

**Cause.** Each entry advanced capture time by a quarter of its length, even beyond the present. The last entry's time and the current session's time were trusted however far ahead they were.

**Fix.** That advance stops at the present. An entry from the future discards no frame, and a session from the future refuses no host. The cutter's timeouts and waiting events move back with cluster time.

**Cost.** Entries of a burst can be as little as 1 µs apart in program time.

**Tests.** `TestHostAfterABurstLosesNoFrame`, `TestTimelineRecoversFromAClockThatWasAhead`, `TestSessionFromTheFutureDoesNotRefuseLaterHosts`.

## Recordings and expiry after the step

A scan of the index stopped at the first entry at or after `to`, which hid everything after an entry from the future. And each entry's creation time was at least the last one's, so every later part expired a day late after a step of a day.

A replica now tells a reader where the creation time stood still, and the scan continues there. Scanning every range to the end of the log was rejected for its cost. `TestScanFindsEntriesAfterAClockStep`.

## Failed attempts: letting creation times decrease

The second core tester, a model, showed that each of the first two loses data: a replica that copies entries with lowered times expires the channel's whole history. The third still failed in the simulation, so all were undone.

| The time may decrease | Loses data if |
|---|---|
| To the process's first reading, plus monotonic time | The process started with a clock behind |
| Only if the process also saw the step ahead | That clock was corrected, and fell behind again |
| Only above the newest record that the node had at its start | The same, on a node with no recent record |

To one process, "behind, right, behind" looks exactly like "right, ahead, right". The tests are `TestClockThatFallsBehindExpiresNoPart`, `TestOriginThatStartsWithAClockBehindExpiresNoPart`, `TestOriginThatStartsWithAClockBehindExpiresNoPartWhenTheErrorReturns` and `TestClockThatFallsBehindAgainExpiresNoPartOfANewStream`.

## A recording lacked the frames from a clock that was ahead

The same tester found that a recording ended at the time of the request, whatever `to` said, so frames with a capture time in the future were missing. The scan already ends at the last entry saved at the request, so that limit is gone. The manifest still reports the step ahead as an `off_air` gap. `TestRecordingHasAShowFromAClockThatWasAhead`.

## Parts expired late by the step

**Cause.** Expiry depended on creation times alone, and those cannot decrease. One such channel also kept every segment that it shared with the others.

**Fix.** A second rule reads no creation time: a part that a node has held for `retention` of monotonic time is at least that old. A replica notes the end of each stream 256 times in a retention, and forgets what lies before an old enough note. The store deletes a segment that has been sealed for as long, and first tells the replica what it held. It saves the ages of segments with times in the future, so a restart does not reset them. Both act a 128th of the retention and 2 s late, so with correct clocks the first rule decides.

**Cost.** Up to 4 kB for each stream, and `segment-ages.json`, which earlier versions ignore. Downtime does not count for these parts, and a repaired copy starts its age at zero.

**Tests.** `TestPartsAfterATransientClockStepExpireOnTime` and `TestPartsOfAnOriginThatStartedWithAClockAheadExpireOnTime` asked for expiry without any time passing, which contradicts the four tests above. They now let the hour pass, and also require the parts a minute earlier. `TestPartFromAClockThatWasAheadIsDeletedOnTime` and `TestEntriesFromAClockThatWasAheadExpireAndAreDeleted` are new.
