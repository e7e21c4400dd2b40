# A recording put bids before their audio after a publisher restarted in an outage

**Found by** the history tester, a model. `recording.json` had a `host_outage` gap over 1 s that the file had, and the bids of that second had an `offset` in the slate. Its case with a restart of all replicas during the backlog also gave 3 s of audio twice and bids 20 s from their audio, and omitted 26 acknowledged pictures.

**Cause.** The new session's first entries were captured during the previous session's hold entries, which can have its frames too. The export appended them after those, so the file had that time twice. It also took pictures in such a hold entry for the previous session's, and so for undecodable after the new one's.

**Fix.** A new generation is overlaid on these hold entries by capture time. Within a generation, the export leaves them out if they are empty, and moves each event to the session's entry at its time. H.264 frame numbers decide whether pictures continue into a hold entry, as they do out of one.

**Failed attempt.** The first fix moved all events to the session's first scanned entry. A range that starts later drops that entry, so it lacked saved bids.

**Limit.** The index does not state whose frames a hold entry has. If the hold entries have media without a break since their own session's last entry, the export takes it for that session's and appends the new generation. A range that starts over 12 s into the outage cannot see that, and prefers the new session. This matters only if two publishers captured at once and both sent a backlog, to different generations. It is known from reading the code.

**Cost.** The plan reads some parts of these hold entries.

**Tests.** `TestBacklogOfANewSessionReplacesEmptyHolds`, `TestResendOfABacklogInTheHoldsOfAnotherSessionHasEachFrameOnce`.
