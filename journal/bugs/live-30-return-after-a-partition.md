# LIVE-30: audio returned over 2 s after a long partition (shortened, still open)

**Found by** `recovery-partition`, which passed 1 of 3 runs.

**Trace.** After 30 s of the partition its viewers are told that the show has ended, and they ask their edge and one alternate in turn. The table has the worst viewer of a passing run, with times from the heal.

| Step | Time |
|---|--:|
| The preferred edge's wait for a show ends without one | 0.84 s |
| The alternate answers that the show is live | 1.00 s |
| The player has waited 300 ms and asked the preferred edge again | 1.32 s |
| Audio plays, after the join's wait for video | 1.63 s |

**Fix.** Both players ask the preferred edge again at once. The wait let the show reach that edge, which `wait=1` does anyway.

A copy of the scenario that ends 8 s after the heal ran beside its counterpart, on five cores.

| Version | Mean return of audio, three runs | Latest return |
|---|--:|--:|
| Before | 1.04, 1.33, 1.01 s | 1.49, 1.69, 1.45 s |
| After | 0.98, 1.11, 0.93 s | 1.27, 1.74, 1.42 s |

The scenario itself had 2.09 and 2.18 s in two runs before, beside other tests. It then passed 2 of 3, with 1.19, 1.35 and 2.35 s. Two more runs of the copy had 1.35 and 1.22 s.

**Open.** In the failed run, both late viewers watched one channel, at different sites, so that show itself began about 1 s after the others. The run had no history, and the cause was not found. On busy cores every step is slower: three clusters on five cores had 3.1 s and more. Skipping [leading filler](../overload-recovery.md#the-last-runs) would not help here, since these viewers start a new show.

**Cost.** None was found.

**Tests.** The joiner's vectors, for both players, now have no delay at that step. `recovery-partition` shows the remainder.
