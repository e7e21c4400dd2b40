# WRONG-43: a restore added a show of 0.1 s

**Found by** the operator tester, a model. A backup was taken during a watched show, which then ended. About 35 s after the restore, each channel had a second show with frames of the real one.

**Cause.** The replicas offered the backup's chunk log to the new generation, which saved it as late frames. The real show had come from the archive without its timeline, and only a show with one takes late frames.

**Fix.** The catalog ignores late frames from the time of another cluster's show that can take none. Not offering the chunks was rejected: if the cluster was lost right after the backup, they are the only copy of frames that viewers got.

**A second bug, found by the new test.** If the new generation had an entry without live frames before the archive's list was read, the backup's last show took it, and so spanned the later shows of the lost cluster. Recordings omitted those. The catalog now adds the archived shows of a gap before it passes that gap.

That let a test of a backup continue production's running show with a new host, after which both split it and its playlist never ended: 17 of 60 runs of seed 62 of `TestTwoClustersShareAnArchive`. A show that only the archive has supplied is now continued only by its own session: 0 of 60.

**Cost.** Two more reads of the store for each channel after a restore.

**Test.** `TestFramesOfARestoredChunkLogChangeNoShow`: 11 of 12 seeds failed before. The tester's case holds.
