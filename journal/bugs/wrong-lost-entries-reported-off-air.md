# A recording reported lost entries as `off_air`

**Found by** a model, by reading. A unit test reproduced it. It was not run on real processes.

**Cause.** The export took any hole in the indexes for the time between two shows.

**Fix.** A hole over which capture time advances has the cause `not_saved`. The file is unchanged. [WRONG-23](wrong-23-lost-end-of-a-generation.md) covers the end of a generation.

**Test.** `TestLostEntriesAreNotReportedAsOffAir`.
