# Placement buys delay with edge CPU

## Problem

A feed could be streamed, grouped or sent in whole parts, but the controller lost to `all-edge` on a scenario of 8 channels. Reading it showed five causes, of which a larger scenario would have exposed each:

1. New feeds started in the region's most common form. With 2,000 channels, feeds start faster than the limit of 0.9% of the channels a second lets moves follow.
2. Lateness was a step at a predicted p99, with a band of 75 ms in both directions. A feed that single frames would bring to 470 ms counted as hopeless under a budget of 500.
3. The CPU that no placement changes was the smoothed measurement less the *planned* forms. A move that had not taken effect looked like one that gained nothing, and caused more.
4. An edge node began to group all frames at 81% of its CPU and ended that only at 66%, so the controller had to plan for 66%.
5. Chunks of 100 ms were cut by the wall clock, and not aligned with parts.

## What was built, and what each part gains

| Change | Evidence |
|---|---|
| Entry forms by origin region and budget | In the model of one site, the node groups frames in at most 3 of 60 rounds with them and in over 10 without |
| While above the limit, reserve all CPU that budgets do not need | Before, scarce moves took large feeds only to 100 ms, where the dwell time held them. Rounds with grouping fell from 43 and 46 to 17 and 21 of 120, at 0.8 of the CPU for streaming all |
| Groups aligned with parts; entries and audio wait for the group | Edge CPU for single frames, 100 ms and whole parts was 5.0, 4.3 and 1.7 cores on an overloaded cluster before. On a small one it is now 0.25, 0.15 and 0.12 |
| A group takes its audio along | 100 ms chunks added 85 ms of delay, and 130 at a relay on the origin. They now add about 55 |
| Late share from the players' reports, a CPU factor for each site, the base from served forms, grouping that ends at 76% | Not measured one by one |

The solver no longer has cut 0. Its credit for faster rendition switches never showed in a viewer's delay, and it was what flapped in the test of F1. That test now flaps between forms under scarce CPU. Pins may still name cuts 0 and 1: relays need the same code, so removing them would have deleted ten lines and broken the released API.

Not built: an order by budget in the edge node's own grouping. In the model it could gain about 0.25% of viewing, during ramps only.

## The end of chunks

A step from single frames to whole parts is 170 to 240 ms, and a player holds 100. A ramp at the relay needed 8 s, and could not cover the wait for a save with `release: immediate`. Whoever ends chunks now marks them for 1.5 s, and the edge announces the measured increase. `chunk-moves.yaml` at 0.08 of its viewers had 0.4 s of hold in 13,002 s, and no violation. A node that sheds video and a link that sheds lowest renditions still stop at once, because chunks would displace audio there.

## Runs on the cluster

All are at reduced payload on 32 vCPUs. In the last five, at commit 27c7aa3, the controller had 42.3, 20.6, 3.7 and 2.9% of viewing late at 0.5, 0.6, 0.75 and 1.1 cores, and the best fixed strategy 37.0, 23.5, 13.0 and 1.5%. The model's costs of a write and a chunk were lowered afterwards, from 19 and 20 to 14 µs, to follow the edge's new cost.

| Attempt | Result |
|---|---|
| 2,000 channels at 30 fps, 5,000 viewers, two regional nodes a region | Overloaded under every strategy: 66 to 82% late, and a p50 over 1 s |
| 1,400 of them in batches, with one node in three of the regions | Those nodes were saturated, and the host withheld 288 s |
| The same with 1,100 channels | Void. Edges grouped all frames because their *machine* was 72% busy, so the capacities that were derived from a calibration run were far too low. A node with a CPU limit now ignores its machine |
| Two to five nodes a region | Valid, and reported |

The controller's lead grows once the moves have caught up. In the last 15 s, the four sites together had 254 late viewers under the controller, 384 under `shortest-budget-first`, 558 under `most-popular-first`, 1,015 under `all-regional` and 1,200 under `all-edge`. From 15 to 25 s it had 864, against 782 for `most-popular-first`, whose large feeds need no move.

At 1.1 cores the controller has twice the late viewing of `shortest-budget-first`. The cause was not established. A guess is that it gives tight budgets longer chunks to spend the CPU on other channels' delay.

`all-edge` had 3 `P3.skip` while its nodes changed between grouping and whole parts. The run kept no history, and a small run did not repeat them.

## Other seeds and shapes, in the model

`cpuWorld` with 2,000 channels, 6,000 viewers, 120 rounds and seeds from 100, which were not used in development. Cells are the late share in percent under the controller, and under the best fixed strategy. Capacity is relative to the CPU for streaming every feed.

| Zipf exponent | 0.65 | 0.8 | 1.1 |
|--:|--:|--:|--:|
| 0 | 8.1, 20.1 | 4.9, 10.8 | 3.4, 4.4 |
| 0.5 | 7.5, 20.0 | 4.9, 10.3 | 3.7, 4.8 |
| 0.8 | 7.6, 19.1 | 5.6, 10.4 | 4.5, 4.8 |
| 1 | 7.5, 23.9 | 4.5, 12.0 | 3.7, 4.2 |
| 1 | 7.4, 23.4 | 3.7, 11.2 | 2.7, 3.2 |
| 1.3 | 7.0, 14.8 | 4.7, 7.4 | 4.4, 4.5 |

The model has no queueing, so an edge near its limit adds no delay there. It promised more than the cluster gave at low capacity.

## Two scenarios beside it

`regional-overload.yaml` at 180% in place of 150% passed in one of two runs on an idle machine. The other had an audio gap of 2,177 ms, so the file stays at 150%.

`regional-degradation.yaml` limited its baseline to 770 ms, from the old playout floor. The limit is now 420 ms, from the path, and has not been run. At 0.12 of its size the scenario had no violation, and failed one threshold: other regions' p99 after the faults was 55 ms above the baseline, against a limit of 50.

## A held-out input

After the work above, the scenario ran once for each of three strategies with a Zipf exponent of 0.7 and seed 2. The controller had 83,993 late viewer-seconds over the four sites, `most-popular-first` 74,315 and `shortest-budget-first` 85,155. The controller also had 1,557 violations, mostly of admission, where `most-popular-first` had none. The model had predicted no such loss. Two CPU constants had been lowered since the first runs. [placement-bursts.md](placement-bursts.md) traces the cause.
