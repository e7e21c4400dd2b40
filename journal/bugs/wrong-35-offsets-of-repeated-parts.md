# WRONG-35: `recording.json` gave repeated parts offsets that were seconds too early

**Found by** the core tester, a model, after a power loss of the replicas at a show's end: 6 to 14 s.

**Cause.** The host sent the last frames again, so the new generation's parts were duplicates. Their offsets were measured back from the next frame, which was in the next show, across time that the file leaves out.

**Fix.** A duplicate is measured from the track's previous frame.

**Cost.** None. The file does not change.

**Test.** `TestPartsThatRepeatTheEndOfAShowHaveItsOffsets`.
