# A recording reported lost entries as `off_air`

**Found by** a model, by reading. A unit test reproduced it. It was not run on real processes.

**Cause.** The export took any hole in the indexes for the time between two shows.

**Fix.** A hole over which capture time advances has the cause `not_saved`. The file is unchanged. Entries that are lost at the very end of a generation leave no hole, and are not recognized.

**Test.** `TestLostEntriesAreNotReportedAsOffAir`.
