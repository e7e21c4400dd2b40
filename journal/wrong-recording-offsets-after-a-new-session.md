# A recording put bids before their audio after a publisher restarted in an outage

**Found by** the history tester, a model. `recording.json` had a `host_outage` gap over 1 s that the file had, and the bids of that second had an `offset` in the slate. With a new generation the error was 4.6 s.

**Cause.** The new session's first entries were captured during the previous session's hold entries. The export appended them after those, so the file had that time twice.

**Fix.** The export leaves out such hold entries if they are empty, and moves their events to the session's entries. Event times do not change.

**Cost.** The plan asks for the parts of these hold entries.

**Test.** `TestBacklogOfANewSessionReplacesEmptyHolds`.
