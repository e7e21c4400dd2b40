# R59: the checker excused silence on a starved regional tier

**Found by** a review of the project's record, by a model. The checker took a CPU share under 0.5 on all regional nodes for no path, even for audio. `recovery-starvation` therefore checked no silence during its fault of 60 s, and passed.

**Fix of the check.** Such a share now excuses only video (`TestSlowRegionalTierExcusesVideoOnlyWithoutTwiceTheCPUTimeOfAudio`).

**What it had hidden.** One run on five cores that other tests shared had 185 `P4.silence` and 31 `P4.audio_age`, with a longest silence of 7.25 s and no lost frame. Two thirds came in the first 15 s of the quota, and the rest around its end. That is part of LIVE-22 in the [known issues](../../docs/known-issues.md).
