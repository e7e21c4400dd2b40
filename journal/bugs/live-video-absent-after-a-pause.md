# Two channels had no video after a pause of the regional tier (open)

**Found by** the overload developer, a model, in 1 of 12 runs with a pause of 60 s (`recovery-pause` and variants of it).

All 8 viewers of 2 of the 40 channels, at both edge sites, played only audio for the remaining 40 s. Both channels had the same origin, which was at about 90% of its CPU, and it had not changed.
The one state change that I read, for one of the channels, was to `live` 5 s after the pause, and no channel changed to `degraded` later. Every frame was saved.

**Cause.** Unknown. The run recorded no history. Both sites were affected, so the cutter, the origin's replica hub and the host's video lane are the suspects.

Two of three later runs, with state on tmpfs and four cores each, had it for one and two viewers, each of a different channel. Their reports had 200 and 178 gaps with the cause `upstream`, which is about one for each part of 40 s. That suggests entries that state present video which does not reach the site. Six runs at once with `--history` did not show it. They failed `P4.silence` or `P5.delay`, with 6 to 26 `P3.gap_cause` violations each, and one had 7 of `P3.skip`.

**Test.** There is none. Three further runs with `--history` did not show it.
