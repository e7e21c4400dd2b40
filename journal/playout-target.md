# A playout target that follows the path

## Problem

On separate machines with 2,000 channels, viewers with no fault on their path had a p99 of 795 to 835 ms against a limit of 770, and about 1,000 ms until 20 s after another region's fault. [viewer-ladder.md](viewer-ladder.md#the-playout-margin) has the design that did this. Three causes were in its code:

- Playback slowed to 0.65 for any audio part that was 70 ms late, although 230 ms was still buffered, and stayed slow until the end of the part.
- The dead band then kept up to 50 ms of that delay for ever.
- Two late periods in 16 s raised the target for up to 16 s.

## Method

`livedge bench --history` recorded the arrivals of scaled scenarios, at reduced payload on one shared machine. A throwaway program fed them to `playout.Buffer` in virtual time. It agreed with the checker on the old code: 729 and 821 ms against 735 and 825 in `steady.yaml`. No history from separate machines was available, so their tail is synthetic: 3% or 10% of the video parts of the unaffected viewers in `regional-degradation.yaml` get an exponential delay with a mean of 130 ms.

## Options

Each cell is the p99 in ms and the share of time out of budget. The fault columns are for seconds 20 to 85, 35 to 50 and 20 to 25. A dash is an infinite p99.

| Variant | 3% tail | 10% tail | Link with 3% loss | Site loss |
|---|--:|--:|--:|--:|
| Old | 948, 0.23% | 1,167, 0.55% | -, 1.29% | -, 1.24% |
| A: 4 s window, third latest period, a quarter of the range, no minimum, 0.65 below 150 ms | 723, 0.40% | -, 1.33% | -, 1.17% | -, 1.96% |
| A with the second latest period | 799, 0.39% | -, 1.19% | -, 1.09% | -, 1.96% |
| A with the median period in place of the earliest | 727, 0.32% | -, 1.13% | -, 1.27% | -, 1.92% |
| A with 0.65 below 200 ms | 726, 0.39% | -, 1.33% | -, 1.21% | -, 1.72% |
| A with 0.5 below 130 ms | 723, 0.40% | -, 1.32% | -, 1.16% | -, 1.50% |
| B: A with a minimum of 720 ms, and 0.5 below 150 ms | 720, 0.25% | 821, 0.88% | -, 1.19% | -, 1.21% |
| **B with half the range (chosen)** | 720, 0.25% | 880, 0.86% | 1,162, 0.72% | -, 1.21% |
| B with the whole range | 720, 0.25% | 991, 0.85% | 1,269, 0.39% | -, 1.21% |
| B with half the range and the second latest period | 841, 0.25% | 1,072, 0.84% | 1,213, 0.33% | -, 1.21% |

The whole range left the affected viewers at a p99 of 855 ms in seconds 5 to 10 after the fault, against 737.

**The minimum stays.** I expected its removal to be the gain. It lowers the median of `steady.yaml` only from 720 to 705 ms, since the margin for a handover is next in line, and it adds stalls. It is now at most half the channel's budget, so a budget is the way to a lower delay:

| `budget_ms`, in replay | `steady.yaml`, p50 and p99 | Out of budget: a rolling restart with a pause of the machine | The same, site loss |
|--:|--:|--:|--:|
| 1,500 | 720, 791 | 0.08% (old: 0.03%) | 0.13% |
| 800 | 679, 691 | 0.14% | 0.19% |
| 700 | 580, 620 | 0.32% | 0.32% |
| 600 or less | 542, 620 | 0.40% | 0.38% |

Out of budget here means a stall, missing video or 1.5 s.

**Mobile viewers cannot have 800 ms for free.** Their bandwidth changes by a factor with a log deviation of 0.61, and only the buffer covers a step down. [docs/players.md](../docs/reference/players.md#playout-target) has the curve: a median of 859 ms more than triples the time without video. Keeping the reserve only below 2 or 1.5 times the present bitrate left the median at 1,378 and 1,375 ms, at 0.43% and 0.56% against 0.40%. Forgetting a constraint after 3 s instead of 20 s cost nothing there. I did not adopt it, because the same state sets the hedge timeout on audio-only and I had not tested that. So the reserve is the one state that outlasts 5 s.

**A narrow dead band failed in Chromium.** With 15 ms it started over 20 catch-ups a minute on a healthy link and showed 1,751 and 1,763 of 1,800 frames. With 50 ms it started 3 and showed 1,799. So browsers keep 50 ms, and play up to 35 ms later than the Go viewer for that reason.

## Runs

The same server code, one after the other on a shared 32-core machine whose load varied. The scaled runs have 300 to 460 viewers and reduced payload. Delays are in ms.

| Scenario | Old | New |
|---|---|---|
| `steady`, scaled: p50 and p99 | 740, 820; 740, 825 | 735, 795; 725, 800 |
| `regional-degradation`, scaled: p99 of the unaffected viewers | 770 | 725 |
| `flapping-link`, scaled: the same | 950; 770 | 730; 721 |
| `flapping-link`: viewer-seconds out of budget, and on hold, of 44,000 | 1,481, 124; 1,636, 114 | 2,224, 321; 2,203, 351 |
| `site-loss`, scaled: p99, and viewer-seconds out of budget | 1,055, 100; 840, 16 | 820, 56; 895, 27 |
| `rolling-restart`, scaled: viewer-seconds on hold | 0 | 195; 33; 0 |
| `mobile-viewers`, full size: out of budget, bitrate share | 0.46%, 87.2% | 2.65%, 79.4%; 0.42%, 87.1% |
| The same in virtual time, 30% of the viewers: out of budget | 0.38, 0.42, 0.37% | 0.37, 0.38, 0.41% |
| Chromium, from the picture, one minute: p50 and p99 | 809, 810 | 780, 799 |
| The same with `budget_ms` 700, and the 15 ms dead band | | 582, 616 |

- **A flapping link costs its own viewers half as much again.** They forget each fault before the next one begins. That follows from returning to normal within 5 s.
- The failed runs of `rolling-restart` and `mobile-viewers` had an overloaded machine: timers were 61 and 84 ms late at p99, and the 33 s came in one burst of two seconds. The replay above has that burst, and the old code does better in it.
- The first new run of `site-loss` failed on one video part that the edges did not get.
- I discarded all runs of five minutes in which I had overloaded the machine with nine clusters at once.

## The delay by stage, and what streaming would gain

Means from the nodes' metrics in the first new run of `steady.yaml`, for the oldest sample of a video part.

| Stage | ms | Sum |
|---|--:|--:|
| Filling the part | 200 | 200 |
| Encoder and uplink, until the cut | 97 | 297 |
| Saving, and travel to the viewer's region | 106 | 403 |
| Travel to the edge site, and packaging | 11 | 414 |
| Last mile, half its configured round trip | 20 | 434 |
| Player's buffer, the rest of the median | 301 | 735 |

These are estimates, not measurements: chunks of one to three frames at 30 fps would remove 100 to 167 ms of the first row. With the default budget that gives a median near 570 ms only if the minimum goes too. A median of 450 ms needs both streaming and a buffer of about 110 ms, which the replay prices at three to five times the stalls in faults. A p99 of 550 ms in every region also needs both, since the farthest viewers' parts arrive 490 ms after capture at the earliest.
