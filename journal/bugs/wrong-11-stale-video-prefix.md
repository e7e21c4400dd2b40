# WRONG-11: a video part continued the prefix of an empty one

**Found by** a sweep of the cutter's simulation, after the hosts tester, a model, had listed it as a lead. A part's frames had decode times from before the part.

**Cause.** An entry that took none of a track's pending frames kept their encoded prefix, which starts at that entry's position.

**Fix.** Such an entry discards the prefix.

**Test.** `TestPartAfterAnEmptyOneDoesNotContinueItsPrefix`.
