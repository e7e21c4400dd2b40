# Caps and overload after the cuts in CPU time

The question was whether the redesign for speed since ee31b8a6 had broken a fault scenario. Old and new ran alternately, three times each, on an idle virtual machine with 32 AMD EPYC cores, with data on tmpfs. No new run lost a frame, or had a violation of P1 or P2, a duplicate, a skip or a misalignment.

## `regional-degradation`

It had the whole machine. Steal was at most 27 s of about 5,000. Every run failed its thresholds.

| | ee31b8a6 | c387e226 |
|---|--:|--:|
| p99 before the faults, against 420 ms | infinite, 1,100, 1,185 | 665, 510, 465 |
| Gaps on healthy paths, against 0 | 52,273, 4,860, 871 | 323, 2, 0 |
| Violations | 79,316, 784, 152 | 96 `P3.gap_cause`, 0, 0 |
| Longest silence | 15, 1.0, 0.8 s | 0.9, 0.9, 0.9 s |
| Unsaved frames | 6 million, 0, 0 | 0 |
| Cores of the regional nodes | 13.3 to 13.4 | 12.1 to 12.4 |

The old version's first run was invalid, because it collapsed before any fault. In the new version, the p99 of Dallas's shows rose by 665, 95 and 170 ms during the faults, against 142, and that of Frankfurt's by 380, 85 and 100, against 82.

## The smaller scenarios

They ran side by side, on 2 to 9 cores each, with 2 to 69 s of steal in a round. The new version is 028c0312, which has [the reaction to a quota](bugs/live-22-sudden-quota.md).

| Scenario | Runs passed, old | New | Failures of the new version |
|---|--:|--:|---|
| `slow-regional` | 0 | 3 | |
| `slow-edge` | 1 | 3 | |
| `backbone-fault` | 3 | 3 | |
| `capped-region-without-replica` | 3 | 3 | |
| `recovery-pause` | 1 | 3 | |
| `recovery-whole-cores` | 1 | 2 | 2.8% out of budget in one second |
| `recovery-partition` | 2 | 1 | One silence of 2.15 s. One run was invalid |
| `recovery-busy-nodes` | 0 | 0 | Four silences of up to 2.4 s, and 1.4% out of budget in one second. One run was invalid, and all three of the old version, on 2 cores |
| `recovery-starvation` | 2 | 0 | 22 to 177 silences. The old checker [excused them](bugs/r59-silence-on-a-starved-tier.md), so this is no comparison |
| `regional-overload` | 2 | 0 | 2 to 7 `P4.video_return` |
| `capped-region` | 3 | 1 | p99 is infinite from 8 s after the cap's onset |

The last two ran again with 6b44b017, which restores video by the lag. One round of the old version had 797 s of steal.

| Scenario | Old | New | Failures of the new version |
|---|--:|--:|---|
| `regional-overload` | 2 of 3 | 2 of 3 | 2 `P4.video_return` |
| `capped-region` | 6 of 9 | 6 of 9 | That p99 twice, and 6 `P4.video_return` once |

Without the round with steal, the old version passed 2 of 2 and 5 of 6, so a small regression is not excluded. In `regional-overload` the new version had 477 to 633 s of viewing out of budget, and the old one 302 and 387 s, because it sheds video sooner. Its longest silence fell from 417 and 690 ms to 248 to 419 ms. Three seeds of the simulated `capped-region` give the same output with and without [the sharing of late audio](bugs/live-30-probes-displace-audio.md).

`rolling-restart` has no result: the script's timeout of 190 s ended all six runs before their reports.
