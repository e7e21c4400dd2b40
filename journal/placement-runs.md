# Runs of the placement controller

These runs are from commit `c83c650` and before, with TCP links, on AMD EPYC virtual machines. [placement-scarcity.md](placement-scarcity.md) has the designs that led to them.

## Against fixed strategies

`scenarios/scarce-edge.yaml` has four sites with a limited backhaul, and 95% of its viewers accept steering. The fixed strategies keep the link scheduler, which sheds by audience. At each capacity the four strategies ran one after the other on one cluster, once each, with seed 1.

![Out-of-budget viewer-seconds and received bitrate against backhaul, for the controller and three fixed strategies](../docs/images/scarce-edge.svg)

Each cell is out-of-budget viewer-seconds / kbit/s that a viewer received.

| Load | Backhaul, Mbit/s | Controller | Most popular first | All regional | All edge |
|---|--:|--:|--:|--:|--:|
| Full payload: 100 channels, 475 viewers, 35,000 viewer-seconds | 40 | 71 / 881 | 1,721 / 653 | 2,087 / 652 | 1,783 / 654 |
| | 60 | 0 / 1,822 | 438 / 1,026 | 382 / 1,024 | 407 / 1,014 |
| | 100 | 0 / 2,161 | 470 / 1,482 | 484 / 1,534 | 428 / 1,472 |
| 4% payload: 2,000 channels, 4,750 viewers, 350,000 viewer-seconds | 45 | 4,130 / 102 | 76,394 / 52 | 86,931 / 49 | 71,191 / 55 |
| | 70 | 15,455 / 125 | 34,712 / 79 | 33,535 / 76 | 33,548 / 76 |

No run reversed a move, and at most 1.8% of the channels moved in a second. `scenarios/tools/plot_scarcity.py` draws the plot.

**Full payload** ran on one 8-core machine. Set `backhaul_mbps` in the file, start its topology with `livedge up`, and run this with and without `--strategy NAME`. Each run saves 15 GB.

```sh
livedge bench scenarios/scarce-edge.yaml --cluster DIR --scale-channels 0.05 --scale-viewers 0.05 --scale-payload 1
```

The controller's runs at 60 and 100 Mbit/s pass. At 40 Mbit/s one link congested, and three viewers were without video for longer than P4 allows. Four more runs at 40 Mbit/s, with seeds 1 to 4 on fresh clusters on a 32-core machine, pass with no out-of-budget time. Every run of a fixed strategy violates P5.

**2,000 channels** ran on [seven machines](../docs/reference/scenarios.md#several-machines): one of 8 cores for each region with its hosts, and one of 5 cores for each site with its viewers. A `tc` token bucket with a 200 ms queue limited what each site received from the regions. To fit those machines, the file had `--scale-viewers 0.5`, `warmup: 20s`, `send_interval: 100ms` and `audio_sample_rate: 32000`. The controller's run at 70 Mbit/s is from a second start of the cluster.

Every run with 2,000 channels violates P5, the controller's too, with 1.2% and 4.4% of viewing out of budget. Its regional machines were 60 to 70% busy, and the controller's losses come in the seconds in which parts reach the relays late. At 45 Mbit/s no link congested. At 70 Mbit/s, the backlog after such a stall congested them.

**Where the gain comes from.** 300 channels and 1,425 viewers at 12% payload and 24 Mbit/s, one run each on a 32-core machine: set `backhaul_mbps: 200`, `--scale-channels 0.15 --scale-viewers 0.15 --scale-payload 0.12` and `--disable-safeguard`.

| Means in use | Out-of-budget viewer-seconds | kbit/s for a viewer |
|---|--:|--:|
| None: most popular first, all regional | 1,811, 1,915 | 131, 132 |
| Cuts | 1,295 | 137 |
| Cuts and steering | 1,592 | 147 |
| Cuts and rendition caps | 0 | 162 |
| All, without the entry rule | 1,320 | 135 |
| All, without the reserve | 58 | 243 |
| All | 0 | 251 |

Rendition caps with the entry rule remove the out-of-budget time, and steering adds 55% to the bitrate. Cuts gain little, since [they differ by about 2 ms](../docs/reference/distribution.md). When edge CPU is the limit, all-regional is already the best placement and the controller only matches it.

## Degrading and flapping links

In `regional-degradation.yaml` and `flapping-link.yaml` the controller makes at most 2 moves and no reversal, since no cut is faster on a bad link. With the safeguards off, 99% of the channels move within one second, and over two thirds of the moves are reversals.
