# The placement solver

## Problem

Once a second, a region chooses one of up to 16 options for each of up to 14,000 feeds (2,000 channels at 7 sites), within 22 limits. The target is 1% of an exact solver's result in 100 ms on one core. Costs span five orders of magnitude, from a millisecond of delay to a large audience without video, and most tail feeds are nearly identical.

## Choice

Prices on the resources make the feeds independent. Subgradient steps are the usual way to find the prices. They were not built: they need a step size for each of those orders of magnitude, have no stopping rule, and at the final prices all identical feeds choose the same option, so the rounding is left to the repair.

Dantzig-Wolfe decomposition has none of these problems. Each pass over the feeds adds one column for each site to a linear program of about 30 rows, whose duals are the next prices. It stops when the two bounds meet. Its solution says which share of the tied feeds takes each option. The guess was 40 to 60 passes, and every instance took 11 or fewer.

## Results

CBC 2.10.8, run to a proven gap of 0.1%, so a negative difference is possible. Each feed's cheapest option is subtracted first. Otherwise the delay that no choice changes would make any solution look close.

`go test ./internal/control/placement -run Generated -v -oracle-sites 7 -timeout 30m`, before the exchanges below were added, which these instances do not reach:

| Instance | Difference from CBC | Gap that the solver reports | CBC's time |
|---|--:|--:|--:|
| ample | 0 | 0 | 1 s |
| cpu | -0.043% | 0.051% | 67 s |
| backhaul | 0.000% | 0.039% | 23 s |
| audio-only | -0.007% | 0.072% | 9 s |
| flat | -0.025% | 0.022% | 297 s |
| all-limits | -0.019% | 0.035% | 133 s |

About half of the time in [docs/placement.md](../docs/reference/placement.md#measured) goes into evaluating the options, not into solving.

## Small instances were the hard ones

Twelve instances recorded from `scarce-edge.yaml` at 300 channels had a binding limit. There one feed's video is about 1% of a site's backhaul, so rounding matters.

| After rounding and repair | Worst difference from CBC | Second worst |
|---|--:|--:|
| fill the spare capacity | 1.089% | 0.753% |
| and exchange one upgrade against one downgrade | 1.078% | 0.376% |
| instead force each large change, then repair and fill | 1.089% | 0.753% |
| the same for upgrades, repairing by true cost | 1.017% | 0.128% |
| dynamic programming over the 64 changes with the least priced cost | 1.085% | 0.302% |
| **the same, ranking by priced cost over true cost** | **0.704%** | 0.269% |

CBC's solution of the worst instance changed nine nearly tied feeds at once to use a site's last 39 kbit/s. That is a subset-sum problem, which no single exchange finds. Ranking by priced cost alone filled the core with changes of cut that hardly use any backhaul.

The reported gap on these instances is up to 2.2% where the true difference is 0.06%, because the lower bound may split a feed.

## Instances with 2,000 channels

Four instances were recorded from `scarce-edge.yaml` at 2,000 channels and 4 sites. The solver took 1 to 11 ms, and differed from CBC by -0.056%, -0.043%, -0.002% and +0.056%. CBC took 1 to 56 s. The smallest is in `testdata`.

## The time of a whole round

A run with a million viewers showed rounds of 268 to 690 ms, on machines that the controller shared with busy nodes. `BenchmarkRound` rebuilds that size: 2,000 channels on all nodes of 7 sites of 5 nodes, so 70,000 channel reports a second. The solver was only a third of a round. The rest is waiting for memory, and garbage collection: `GOGC=400` alone took the backhaul case from 118 to 76 ms.

One core of an 8-core virtual machine. Each cell is the round / all the work of a second, with the decoding of reports, in ms.

| Version | No limit | CPU limit | Backhaul limit | Garbage a round |
|---|---|---|---|--:|
| Before, three runs | 79 to 116 / 169 to 217 | 77 to 78 / 146 to 154 | 123 to 148 / 187 to 207 | 53 to 59 MB |
| One map lookup for each report in place of three, and one allocation for a node's reports, three runs | 81 to 92 / 157 to 167 | 74 to 93 / 152 to 176 | 110 to 126 / 193 to 216 | 43 to 56 MB |
| Reports, options and feeds reuse their memory, one run (two with backhaul) | 71 / 130 | 86 / 146 | 87 to 110 / 130 to 159 | 10 to 16 MB |

The first change looked like a gain of a third on a busy machine, and was none when the two versions alternated on a quiet one. What is left is mostly cache misses in the merge of 26 MB of reports. Nodes that are fed from inside their site could send a shorter report, which needs a new wire format. It was not done, since a controller needs about 0.15 cores.
