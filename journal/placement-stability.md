# Keeping placement from stampeding and flapping

## Problem

A regional link degrades, every channel is placed again at once, and placement flaps every few seconds. With every safeguard off, the scenarios show it: all of a region's channels move within one second, and nearly nine moves in ten on the flapping link are reversals.

## Each safeguard on a running cluster

`livedge bench scenarios/NAME.yaml --scale-channels 0.15 --scale-viewers 0.15 --scale-payload 0.12` with `--disable-safeguard`, on one 8-core virtual machine: 300 channels, reduced payload, one run each. Each cell is moves / largest share of a region's channels in one second / reversals within 30 s.

| Safeguards on | regional-degradation | flapping-link |
|---|---|---|
| none | 5,319 / 98% / 3,922 | 8,139 / 100% / 7,215 |
| only smoothing | 2,495 / 91% / 1,570 | 5,945 / 100% / 4,790 |
| only the entry band | 5,653 / 100% / 4,408 | 8,097 / 100% / 7,226 |
| only the move cost | 396 / 94% / 0 | 4,672 / 100% / 3,940 |
| only dwell time | 1,162 / 55% / 0 | 1,159 / 69% / 0 |
| only the move limit | 369 / 2.6% / 142 | 362 / 6.3% / 173 |
| only the brake | 4,980 / 100% / 3,611 | 8,472 / 100% / 7,518 |
| only link damping | 4,309 / 100% / 3,099 | 3,080 / 76% / 2,332 |
| all (three seeds) | 0 / 0 / 0 | 0 / 0 / 0 |

Only the move limit bounds the stampede, and only dwell time rules out reversals. With the move limit alone the share is over 2%, probably because at least one channel may move and the other regions have few channels at this scale.

With everything on, the right answer to these faults is not to move: no cut is faster on a bad link ([placement-cuts.md](placement-cuts.md)). The limits are exercised by `scarce-edge.yaml`, with 200 moves at no more than 1.44% in a second and no reversal.

The stampede costs less than expected. A move switches at a named part with no overlap, so with every safeguard off, moves added at most 9% to the backhaul in any second. Out-of-budget time on the flapping link was 5,271 viewer-seconds without safeguards, and 3,447, 3,656 and 7,403 with them: the link's own behaviour varies more than the moves cost.

## Each safeguard in the simulation

`go test ./internal/control/placement -run '^$' -bench Safeguards -benchtime 1x`: 2,000 channels at two sites, whose viewers switch renditions every 20 s, behind a link that is slow, congested and healthy for 5 s each. With all safeguards there are 288 moves, a peak of 0.9% and no reversal. With none there are 65,631, 100% and 61,551.

| Without | Moves | Peak | Reversals |
|---|--:|--:|--:|
| smoothing | 358 | 0.9% | 0 |
| the entry band | 288 | 0.9% | 0 |
| the move cost | 360 | 0.9% | 0 |
| dwell time | 288 | 0.9% | 144 |
| the move limit | 8,000 | 54% | 0 |
| the brake | 288 | 0.9% | 0 |
| link damping | 3,748 | 0.9% | 0 |

The entry band and the brake gained nothing measurable in either test. The band matters only for feeds that sit at their budget, and the brake only for optional moves while most sites are unhealthy, and neither workload has many of those. They stay because they cost nothing.

## What went wrong on the way

- **A fixed move cost does not damp caps.** 10 ms a viewer is nothing beside the 10 s penalty for audio only, so feeds with 3 and 4 viewers traded their caps 12 to 23 times a minute under 5% noise. A band of 3% on each limit did not stop it. Charging a fifth of the change in penalty did: no move in six minutes.
- **Learning a transit time for each cut followed noise.** On a congested link, where delays were seconds, feeds drifted to cuts 0 and 1, which cannot help. Now only streamed and whole parts are told apart, and not while the link is congested.
- **One move cost for both cut and cap** let every feed that had to be capped also change its cut for a negligible saving.
- **A symmetric deviation in the p99 estimate** counted a recovery as noise. The estimate was still above 1.5 s 20 s after a fault had ended. Only rises count now.

## Caps do not follow congestion

A cap could be set from the measured rate of a congested link. It would last for the dwell time and take two minutes to reach 2,000 channels, while video must return within a keyframe interval and 5 s. It would also empty the link, which then looks healthy. So caps follow only declared limits, and the link scheduler sheds during faults.
