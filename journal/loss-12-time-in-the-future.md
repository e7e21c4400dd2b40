# LOSS-12: a time in the future stayed in the timeline

**Found by** the hosts, storage and links testers, all models. After a burst or a short clock error, frames were discarded or hosts refused until the clock reached that time.

**Cause.** Each entry advanced capture time by a quarter of its length, even beyond the present. The last entry's time and the current session's time were trusted however far ahead they were.

**Fix.** That advance stops at the present. An entry from the future discards no frame, and a session from the future refuses no host. The cutter's timeouts and waiting events move back with cluster time.

**Cost.** Entries of a burst can be as little as 1 µs apart in program time.

**Tests.** `TestHostAfterABurstLosesNoFrame`, `TestTimelineRecoversFromAClockThatWasAhead`, `TestSessionFromTheFutureDoesNotRefuseLaterHosts`.
