# LIVE-22: a sudden CPU quota on regional nodes silenced audio

**Found by** `recovery-starvation`, once [its silences were checked](r59-silence-on-a-starved-tier.md). A model traced the nodes' lag, utilization and cutoff.

**Cause.** A node compared its CPU time with its stated cores, so a quota made it look idle. At 40% of its need, one node stayed at 20 to 95 ms of lag for 3 s, which is no overload, and meanwhile resumed chunks and ended batches. At 20%, the last rendition was shed after 4.9 s. The work that had queued in the sockets by then took over 10 s more.

**Fix.** A regional node reads its cgroup's quota, and measures its utilization against it. If a new quota is below the usage of live media, it sheds the excess in the same tick. The cutoff then follows the lag as before.

The shares come from the same traces, with three renditions. With no live video a node used all of a quota of 20%. At 30% it carried up to one rendition, at 40% one or two, and at 83% all three without chunks.

| Quota on all three nodes | Longest silence before | After |
|---|--:|--:|
| 30% for 14 s | 3.3 s | 1.0 s |
| 20%, in the 10 s after the onset | 7.5 s and more | 2.1 s, and under 2 s |

Each figure is one run on three cores of a busy machine.

Against a quota, a shedding node stays near 100% utilization. The noise of that figure then raised the cutoff although the lag was 50 to 135 ms, until the next overload, and lowest renditions returned at about 5% a second. `regional-overload` had 2 to 7 `P4.video_return` in three of three runs. So a full node that is late now restores nothing, and one that is not restores its lowest renditions within 4 s (`TestOnlyLowestRenditionsReturnToANodeThatFillsItsQuota`).

**Not built.** Treating any lasting lag of 25 ms as an overload needs no cgroup, but a machine that is merely busy would lose its video. Pausing the readers of video gains little, because hosts already pause video when the control lane's round trip rises.

**Cost.** Video is shed sooner, so `regional-overload` has [about 60% more viewing out of budget](../capped-and-overloaded-runs.md). Two or three small files are read once a second, and up to ten times a second while ticks are late. A quota on a parent cgroup, or a shortage without a quota, is found by lag as before.

**Open.** At 20%, audio alone fills the quota, so P4's condition of twice the audio does not hold. A garbage collection then takes seconds, and is the likely cause of silences of up to 5.8 s about 50 s into the fault.

**Tests.** `TestQuotaBelowTheUsageShedsWhatCannotFitInOneTick`, `TestQuotaThatLiveMediaFitsShedsNothing`, `TestVideoAndChunksReturnWhenAQuotaEnds` and `TestQuotaIsReadFromEitherVersion`.
