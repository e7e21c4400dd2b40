# Placement under a burst of joins

## Problem

On `scarce-cpu.yaml` with a Zipf exponent of 0.7 and seed 2, called *flat* below, the controller lost to `most-popular-first` and caused redirects. We traced each site's CPU, write interval and forms in every round.

1. **The cold start.** About 35 feeds a second start at each site. CPU had no price until the fifth second, so 120 to 150 feeds a site started in single frames, most with budgets that did not need them. The four sites share about 7 moves a second. The smallest still had 66 feeds in single frames after 35 s.
2. **A node's own grouping then makes the tight budgets late.** It delays exactly the feeds that are streamed. The two smaller sites grouped in 44 of 44 rounds after the 25th, and the third in 39.
3. **The cost constants were not the cause.** Each site's factor settled between 1.04 and 1.20. On the original input, the predicted median delay was within 25 ms of the reported one in 16 of 18 pairs of region and form. A regression of the costs from one run was useless, because its variables rise together.

So the loop on measured CPU stayed, and what happens before it has a measurement changed.

## What was built

| Change | Gain by itself, in `cpuWorld`: late share on flat popularity, mean of 3 or 4 seeds |
|---|---|
| A site that could not stream a burst has entry forms while it is idle or grows | 21.9% to 14.0% at 0.5 cores, and 9.9% to 7.9% at 0.6. At 1.1 it rose from 4.2% to 5.5% |
| An option's cost includes a possible rise of the delay | 5.6% to 4.8% at 1.1 cores, and no change at 0.5 |

The price during a burst is the least at which a feed buys no unneeded delay, times the factor by which the burst exceeds the site. With a constant price, the second change took the smallest site from 14% to 19%. A first version kept the price on after the growth, and held a site at 45% of its CPU with a third of its feeds in whole parts.

## Runs on the flat input

Late viewer-seconds, one run each on 32 vCPUs at reduced payload. *Wait* is the time for which the host withheld processors. A run takes about 2,350 s of CPU time.

| Build | 0.5 cores | 0.6 | 0.75 | 1.1 | Violations | Wait, s |
|---|--:|--:|--:|--:|--:|--:|
| Before | 33,584 | 33,817 | 30,186 | 28,265 | 2,759 | 634 |
| Before, `most-popular-first` | 21,636 | 18,345 | 13,771 | 5,722 | 0 | 13 |
| Both changes off (a) | 24,792 | 24,635 | 16,622 | 4,710 | 74 | 194 |
| Both changes on (a) | 17,847 | 9,481 | 3,269 | 2,273 | 0 | 60 |
| The same, planning 80% and grouping from 89% (a) | 20,129 | 13,855 | 7,391 | 4,152 | 0 | 145 |
| The same, planning 86% and grouping from 94% (a) | 16,547 | 7,208 | 2,839 | 1,821 | 3 | 18 |
| `shortest-budget-first`, 80% and 89% (a) | 23,853 | 17,815 | 14,688 | 6,602 | 727 | 33 |
| Final | 24,461 | 23,301 | 15,230 | 13,099 | 142 | 505 |

The wait moves these figures as much as the changes do, so the rows are not a clean comparison. The rounds with grouping after the 25th depend on it less: 44, 44, 39 and 2 with the changes off, 29, 10, 0 and 0 with them on, and 28, 20, 2 and 0 in the final run.

Less headroom was not kept. It gained a seventh in the quietest run, and redirected three joins.

**(a) A change that was reverted.** These builds withdrew a node's demand for chunks as soon as it sent whole parts, and not 4 s later. On one overloaded edge with 80 channels under `all-edge`, that gave 44, 20 and 37 violations, against 0, 0 and 21 without it. All channels probably subscribe again at once when the write interval shrinks.

## The held-out input

It was chosen before any change, and first run after the controller's last. docs/reference/placement.md has it and its five runs, with waits of 6 to 32 s. They were of a build with (a), which acts only while a node sends whole parts of its own accord. The violations of `all-edge` there led to the test of (a). The fixed strategies were not run again without it, and it may have affected them.

The final build then ran twice, on a host that withheld much more:

| Wait, s | 0.5 cores | 0.6 | 0.75 | 1.1 | Violations |
|--:|--:|--:|--:|--:|---|
| 277 | 21,884 | 20,210 | 10,435 | 8,558 | None. The floor was 3,155 to 7,609 |
| 1,823 | 43,301 | 43,525 | 43,438 | 43,607 | Invalid: about 75,000, and 2,948 refusals |

So the final build has no run on a quiet machine, and no comparison has three runs.

Part of the lead comes from the start, where the two ranking strategies stream every feed until the site is full. In the last 20 s the four sites had about 260 late viewers under the controller, 490 under `shortest-budget-first` and 690 under `most-popular-first`.

## The limit

The floor is the Lagrangian bound of each round's choice of forms, with the run's audience, measured ages and calibrated costs, and the prior distribution of residuals. It is 1,798, 854, 674 and 505 viewer-seconds, far below the result at the small sites. It is an estimate: from the other strategies' runs it is 977 to 2,652 at the smallest site.

- **Whole parts take 0.32 cores**, and a node groups from 81%. That leaves 0.09 cores at the smallest site and 0.17 at the next.
- **A node's CPU use comes in bursts.** At 0.6 cores on the flat input, the 200 ms samples had a median of 69% and a p90 of 97%, and the lag a p99 of 123 ms. Garbage collection on one thread is our guess, and was not tested. On the held-out input, the two smaller sites grouped in 13 and 19 of 44 rounds at a mean of 74%. A third of the viewing in 100 ms chunks with a budget of 520 ms was late there, where the model predicts 4 to 9%.
- **Moves are limited to 0.9% of the channels a second**, also after a region gains 150 ms.

The next step is a node that sheds by channel, least gain for its cost first, in place of grouping all channels alike. It was not built.
