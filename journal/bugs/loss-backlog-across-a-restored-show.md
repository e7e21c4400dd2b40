# After a restore, the archive lacked the start of a host's backlog

**Found by** the developer of [another fix](replaced-host-after-a-restore.md), a model, in that case's run. A host went offline, its show was archived, and all disks were lost. After the restore its backlog was acknowledged, and the recording had it. In 5 of 16 channels, the archive and the replay lacked its first 450 to 900 pictures, and in one more run its first audio too.

**Cause.** [WRONG-43](wrong-43-restore-invents-a-show.md) made the catalog ignore late frames from the time of another cluster's closed show. It judged a run by its first frame. A host repeats its last unacknowledged frames, so its first run starts within that show and can reach far beyond it. The loss needed the archive's list to be read before that run arrived.

**Fix.** Only a run that also ends within the show is ignored.

**Cost.** The repeated frames, about 0.3 s, are in both shows, as they already were if the run came first.

**Test.** `TestBacklogThatReachesBeyondAShowOfAnEarlierClusterIsKept`.
