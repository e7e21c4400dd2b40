# WRONG-2: a bid's offset in the recording was 1 s late

**Found by** the history tester, a model.

**Symptom.** A second host took a show over while the origin was stalled. Bids from up to 4 s before the switch, which had waited, pointed 1 s after their media.

**Cause.** Those bids are in the new host's entries. `findEventOffset` subtracted their delay on the file's timeline and corrected only for time off air. But the new host's first second had been captured at the same time as the old host's last, and the file has both.

**Fix.** The offset is in the nearest record, at or before the bid's own, whose capture time is not after the bid.

A bid from within the overlap has [its own fix](wrong-25-bids-in-the-overlap-of-two-hosts.md).

**Test.** `TestEventOffsetPrecedesTheOverlapOfTwoHosts`.
