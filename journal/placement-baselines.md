# Fair baselines for the controller

## Problem

The fixed strategies in [placement-runs.md](placement-runs.md) had no rendition caps, entry rule or steering, so the comparison credited the controller's choice of cuts with their gain. A strategy now fixes only each feed's cut, as a penalty in the same solver.

## Runs

`scarce-edge.yaml` with `backhaul_mbps: 60` and `--scale-channels 0.05 --scale-viewers 0.05 --scale-payload 0.12`: 100 channels, 475 viewers and 35,000 viewer-seconds at reduced payload, one run after the other on a shared 32-core machine. Each cell has seeds 1 and 2.

| Placement | Out-of-budget viewer-seconds | kbit/s for a viewer |
|---|--:|--:|
| Controller | 0, 0 | 199, 193 |
| Most popular first | 0, 0 | 194, 133 |
| All regional | 0, 0 | 145, 169 |
| All edge | 11, 0 | 176, 154 |
| All regional with steering, without caps | 771, 574 | 128, 120 |
| All regional with neither, as the old baseline | 690, 508 | 123, 120 |

**The controller's gain in delay is gone against fair baselines.** All of it came from the caps and the entry rule. It still has the highest bitrate in both seeds, but two seeds that differ by up to 61 kbit/s do not give the size of that gain. Cut 4 sends playlists, which do not shrink with the payload, so a reduced payload probably overstates it. The size of 2,000 channels was not run again.

## Options that never win

The solver does not offer cut 1. It offers cuts 0, 3 and 4, which win only for rendition switches on a distant site or when edge CPU is short ([placement-cuts.md](placement-cuts.md)). Pins may name any cut, and the code that serves them is unchanged.

## Capacity that is not declared

A node reports the cores that its process may use, and they are its limit unless `cpu_cores` is set. That is tested in the planner's simulation only. Backhaul is not inferred: a link's rate is known only while it is congested, and a cap of 35 s cannot follow a passing fault.
