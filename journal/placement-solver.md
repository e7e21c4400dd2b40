# The placement solver

## Problem

Once a second, a region chooses one of up to 16 options for each of up to 14,000 feeds (2,000 channels at 7 sites), within 22 limits. The target is 1% of an exact solver's result in 100 ms on one core. Costs span five orders of magnitude, from a millisecond of delay to a large audience without video, and most tail feeds are nearly identical.

## Choice

Prices on the resources make the feeds independent. Subgradient steps are the usual way to find the prices. They were not built: they need a step size for each of those orders of magnitude, have no stopping rule, and at the final prices all identical feeds choose the same option, so the rounding is left to the repair.

Dantzig-Wolfe decomposition has none of these problems. Each pass over the feeds adds one column for each site to a linear program of about 30 rows, whose duals are the next prices. It stops when the two bounds meet. Its solution says which share of the tied feeds takes each option. The guess was 40 to 60 passes, and every instance took 11 or fewer.

## Results

CBC 2.10.8, run to a proven gap of 0.1%, so a negative difference is possible. Each feed's cheapest option is subtracted first. Otherwise the delay that no choice changes would make any solution look close.

`go test ./internal/placement -run Generated -v -oracle-sites 7 -timeout 30m`, before the exchanges below were added, which these instances do not reach:

| Instance | Difference from CBC | Gap that the solver reports | CBC's time |
|---|--:|--:|--:|
| ample | 0 | 0 | 1 s |
| cpu | -0.043% | 0.051% | 67 s |
| backhaul | 0.000% | 0.039% | 23 s |
| audio-only | -0.007% | 0.072% | 9 s |
| flat | -0.025% | 0.022% | 297 s |
| all-limits | -0.019% | 0.035% | 133 s |

About half of the time in [docs/placement.md](../docs/placement.md#measured) goes into evaluating the options, not into solving.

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
