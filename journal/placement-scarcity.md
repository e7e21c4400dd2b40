# Placement when edge capacity is scarce

## Problem

The controller should have at most half the out-of-budget time of the best fixed strategy. The cuts differ little ([placement-cuts.md](placement-cuts.md)), and the fixed strategies keep the link scheduler, which already sheds by audience and gives every channel its lowest rendition first. So they are strong baselines.

## Measurement

`scenarios/scarce-edge.yaml` at 300 channels and 1,425 viewers, with the command in [docs/placement.md](../docs/placement.md#measured). Each run had its own 8-core virtual machine, about 90% busy. The cells are out-of-budget viewer-seconds, of about 105,000, for seeds 1 to 3.

| Backhaul, Mbit/s | Controller | Most popular first | All regional | All edge |
|--:|---|---|---|---|
| 12 | 9,617 / 9,375 / 11,771 | 27,046 / 27,437 / 28,859 | 27,644 / 31,624 / 31,172 | 29,282 / 30,097 / 28,973 |
| 18 | 4,472 / 1,312 / 1,571 | 11,970 / 14,855 / 15,188 | 7,611 / 19,320 / 11,732 | 11,058 / 11,359 / 10,332 |
| 24 | 1,448 / 770 / 853 | 2,275 / 2,746 / 3,253 | 2,841 / 4,158 / 3,942 | 3,330 / 2,362 / 2,189 |
| 36 | 4,122 / 594 / 2,605 | 1,446 / 1,349 / 24,322 | 2,401 / 18,570 / 1,564 | 1,369 / 1,218 / 1,816 |
| 48 | 16 / 31 / 15 | 1,684 / 1,769 / 1,471 | 1,248 / 1,573 / 1,234 | 1,418 / 1,664 / 1,594 |
| 72 | 0 / 0 / 0 | 36 / 7,399 / 0 | 0 / 0 / 0 | 4,077 / 458 / 543 |

## Where the gain comes from

Seed 1, one run each:

| Backhaul, Mbit/s | Controller | Without join steering | Without the entry cap |
|--:|--:|--:|--:|
| 12 | 9,617 | 31,713 | |
| 18 | 4,472 | 8,517 | 6,142 |
| 24 | 1,448 | 2,123 | 1,288 |
| 36 | 4,122 | 827 | 415 |
| 48 | 16 | 631 | |

Most of it is join steering, which needs players that accept it. Without steering, caps halve the loss at 48 Mbit/s, where they keep the link out of congestion, and gain nothing at 12. The entry cap's gain is within the noise of these runs. It stays because it is the only relief that needs no move.

## What went wrong

- **The first runs collapsed under every strategy**, with 39% of viewing time out of budget. Edges on a full backhaul detoured through other regions, which added uncoordinated senders to the same bottleneck. That was fixed in routing ([distribution.md](distribution.md)).
- **Per-channel bytes understated the backhaul**, since duplicated audio and control messages were missing. The controller now uses the links' own counters, and plans for more traffic while a full link stays congested.
- **Moves are too slow for a churning tail.** At 0.9% a second, many feeds end before their turn. That led to the entry cap.
- **At 36 Mbit/s the controller was no better than the baselines.** Steering started at a smoothed 75% of the backhaul, and acts only on later joins, so the link was already congested during the ramp. It now starts at an unsmoothed 60%, which gave 353, 154 and 489 for the same seeds. That build also had newer link and routing code, and the other rows were not repeated.

## Where the controller does not win

One run each, in out-of-budget viewer-seconds:

| Case | Controller | Most popular first | All regional | All edge |
|---|--:|--:|--:|--:|
| Full payload, 50 channels, 237 viewers, 30 Mbit/s a site | 407 | 486 | 524 | 895 |
| 300 channels, no backhaul limit, each edge limited to 0.25 cores by the launcher | 2 | not run | 0 | 5,552 |

With 50 channels, one move is already 2.08% of the region, and the rate limit allows one in two seconds. When edge CPU is the limit, all-regional is already the best placement, and the controller only matches it.
