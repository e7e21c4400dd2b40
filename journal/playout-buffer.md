# A playout buffer without a floor

## Problem

[The previous target](playout-target.md) was at least 720 ms, at least 280 ms above the earliest arrival, and 1,380 ms on a constrained link. Chunks reach the median viewer of `steady.yaml` 243 ms after capture, so those three constants would have hidden all that streaming gains.

## Method

`livedge bench --history` recorded the arrivals of scaled scenarios (120 to 300 viewers, full payload, 4 cores of a busy machine). A throwaway program fed them to `playout.Buffer` in virtual time, and sampled playout as the checker does, from 2 s after each join. On the first trace it gave a p50 of 337 ms, where the checker measured 340.

| Trace | Source | Generator's timers late at p99 |
|---|---|--:|
| Steady | `steady-immediate.yaml` | 8 ms |
| Noisy | `forced-moves.yaml` with `release: immediate`, beside compilers | 21 ms |
| Site loss | `site-loss.yaml` with `release: immediate` | 13 ms |
| Mobile | `mobile-viewers.yaml` with whole parts and the player's own ladder, without sessions that lose their path | 4 ms |

## Options

Each row changes one thing from the base: a margin of 50 ms, half the range, two ignored periods, a held target, a widened dead band, and half speed from 15 ms of lateness. A cell has the p50 in ms and the share of samples with a stall. The mobile cell also has the share without video. No row has a reserve.

| Variant | Steady | Noisy | Site loss | Mobile | Rate changes a minute, steady and mobile |
|---|--:|--:|--:|--:|--:|
| Base | 326, 0 | 353, 0.16% | 341, 0.33% | 761, 0.07%, 0.94% | 36, 75 |
| Margin 30 ms | 306, 0.07% | 334, 0.64% | 322, 0.67% | 742, 0.16%, 1.12% | 35, 76 |
| Margin 100 ms | 377, 0 | 403, 0.001% | 392, 0.27% | 811, 0.005%, 0.82% | 35, 68 |
| Margin 280 ms, as before | 556, 0 | 580, 0 | 569, 0.15% | 984, 0, 0.70% | 14, 33 |
| No share of the range | 320, 0 | 343, 0.34% | 332, 0.41% | 718, 0.19%, 1.26% | 30, 69 |
| One ignored period | 335, 0 | 365, 0.18% | 351, 0.34% | 797, 0.04%, 0.90% | 26, 49 |
| No held target | 325, 0 | 350, 0.18% | 340, 0.34% | 744, 0.10%, 1.01% | 38, 88 |
| No widened dead band | 327, 0 | 352, 0.18% | 341, 0.34% | 751, 0.07%, 0.97% | 39, 103 |
| No half speed | 326, 0.006% | 350, 0.88% | 340, 0.57% | 755, 0.26%, 1.54% | 14, 33 |
| **Half speed from 25 ms (chosen)** | 326, 0 | 351, 0.27% | 341, 0.37% | 759, 0.09%, 0.97% | 19, 65 |
| Half speed from 35 ms | 327, 0.002% | 351, 0.41% | 340, 0.42% | 759, 0.11%, 1.03% | 15, 59 |
| Chosen, plus up to 100 ms after any stall, decaying by 2 ms a second | 326, 0 | 358, 0.26% | 346, 0.35% | 775, 0.05%, 0.91% | 19, 64 |
| The same after a second stall within 30 s | 326, 0 | 352, 0.26% | 341, 0.37% | 762, 0.09%, 0.96% | 19, 65 |

- **The margin is the trade.** 230 ms less delay makes a site's loss cost 2.5 times the stalls. A margin of 100 ms removes the stalls of a busy machine, and misses the p50 of 350 ms. I first chose 50 ms for all channels. The distribution engineer, a model, then saw 0.6 to 1.0% of stalls whenever the shared machine paused, which is near the limit of P5. So 50 ms is now only for `release: immediate`, and 100 ms is the default.
- **Half speed is worth more than any estimator.** It divides stalls by up to five at no cost in the median. It now applies to late video too, up to a delay of 1.38 s. Without that limit, a link at the lowest bitrate played over 1.5 s for seconds, and its time out of budget rose from under 12% to 16%.
- **Every estimator lay on one curve.** On the mobile trace I also tried the highest or second highest excess of the last 16 to 64 s. At a median near 795 ms, that, a larger margin and a held target all left 1.25 to 1.31% without video. I had expected a long memory to win, as in jitter buffers for calls. So the choice is by rate changes, each of which costs Chromium about one picture.

## Reserves

The 280 ms covered a planned move of the origin, which pauses media for up to 430 ms. The origin now announces that for 2.2 s, in entries and in a playlist header, and players grow their buffer by 300 ms meanwhile. An unplanned failover is not covered, and was not before.

A player that selects the rendition itself still learns late that its link has shrunk. In virtual time with whole parts, at 10 to 15% of the viewers of `mobile-viewers.yaml`:

| Reserve above the target | Median delay | Out of budget |
|--:|--:|--:|
| 600 ms | 1,371 ms | 0.27% |
| 450 ms (chosen) | 1,216 ms | 0.33% |

A real run with about 240 ms above the target, and without half speed for video, had 860 ms and 1.32%, which breaks P5. So that reserve remains for LL-HLS and behind proxies, relative to the path.

With the edge's ladder I expected to need 150 ms. The real edge and the Go viewer, in virtual time with 20% of the viewers, show that half speed alone covers its steps:

| Reserve with the edge's ladder | Median delay | Out of budget |
|--:|--:|--:|
| 150 ms | 689 ms | 0.40% |
| 70 ms | 614 ms | 0.42% |
| None (chosen) | 556 ms | 0.44% |

## Joins decide the p99

With sessions of 45 s, 1% of the time is 450 ms of each. In the first run, a tenth of the joins started 200 to 400 ms late and took 2 s to catch up. A cold edge sends one live whole part and then the chunks since it, and the player had taken that part's age as typical. It now waits 15 ms for a chunk, and forgets the ages of whole parts once both tracks stream, which can begin one entry apart. It also ignores audio until the video's backlog has arrived, since both share the last mile.

On mobile links, in the same simulation at 15%, each row on top of the previous unless it says otherwise:

| Join | First frame at p50 | Out of budget | Bitrate share |
|---|--:|--:|--:|
| Top rendition; wait for the backlog; take over from the edge after 600 ms of slow transfers | 1,519 ms | 1.56% | 81.3% |
| Start early; take over only if audio is 700 ms late | 1,355 ms | 1.12% | 86.9% |
| Start on the middle rendition (rejected) | 590 ms | 0.50% | 79.9% |
| Start on the lowest | 490 ms | 0.32% | 79.7% |
| Wait a round trip for the edge's correction; the edge measures with padding | 581 ms | 0.43% | 84.3% |

I expected the early start to be the gain. But the first part of the top rendition is 95 kB, which holds the median link for 300 ms and a slow one for a second, and nothing can overtake it. The last row gives up 90 ms of the first frame for the required bitrate share.

## Other effects of a short buffer

- A viewer waited 1.4 to 1.8 s for the origin before it hedged, and relied on about 500 ms of buffer to keep the silence under 2 s. The wait is now 1 to 1.4 s plus what was buffered.
- After a move to a slower edge, or to one without chunks, closing the old stream stalled the viewer. The target now follows the new stream's arrivals while the old one still delivers, and the old one closes once the buffer covers them.
- In `rolling-restart.yaml`, viewers stalled at every second edge restart, 148 s in all. Their new edge had just started, delivered its first chunks in time, and then paused for 250 ms while it fetched all other channels. The old streams now stay for 1 s unless the link is constrained. In a reproduction with two sites, that restart cost 9 s before and none after.
- Over LL-HLS, failover left video out for 514 ms where a test allows 500. The video's connection now opens when the hedge's playlist is ahead.

## Runs at full size

All were on a 32-core virtual machine whose host was contended, and none is a valid measurement of the delay.

| Run | CPU time stolen by the host | Result |
|---|--:|---|
| `steady.yaml`, two responses | 279 s in 99 s | No violation, and no second with 0.6 s of stalls. Regional nodes 4.8 cores, edges 5.5, generators 7.3 |
| `rolling-restart.yaml`, before the overlap above | 502 s in 230 s | Failed with 148 s on hold |
| `steady-immediate`, `steady`, `site-loss` and `rolling-restart` with the edge's ladder | 830 to 1,580 s in about 210 s | Each had `P3.gap_cause` violations, and the first `P2.listed_age` too. The edge then took its own pauses for a slow path, which was fixed afterwards. Whether that was the only cause is not known |
| `mobile-viewers.yaml` in the same series, timers 73 ms late | The same | Failed: p50 875 ms, 1.62% out of budget, 68% of the bitrate, four P4 violations |
