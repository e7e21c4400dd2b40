# The speed targets of 0.6.0

[docs/performance.md](../docs/performance.md#targets) has the targets and the results. This entry has every run, and what stands in the way. All compare `5237dcef` with `ba6ce61d`, alternately, on 32 vCPUs of an AMD EPYC, with data on tmpfs. Each release ran with its own generator, apart from the starved machines. So a limit at which all processes share the cores includes the generator's gain.

## The runs

| Run | `5237dcef` | `ba6ce61d` |
|---|---|---|
| `regional-channels` on 10 cores: most passed / fewest failed | 595/639, 595/639, 686/737 | 763/832, 908/990, 908/990 |
| `regional-scaling` on 2 cores | 310/343, 380/none, 343/380 | 566/none, 471/516, 471/516 |
| On 8 cores | 876/959, 1,050/none, 1,050/none | none/1,521, 1,652/1,795, 1,521/1,652 |
| `site-load`, regional millicores a channel | 30.1 with 11 gaps, 21.9, 22.1 | 16.7, 17.2, 17.0 |
| Viewers per edge core | 890, 907, 908 | 1,054, 1,011, 1,031 |
| At 15 fps: millicores; viewers | 31.0, 20.2, 18.2; 836, 978, 1,115 | 14.9, 15.0, 15.6; 1,138, 1,157, 1,086 |
| At 60 fps | 26.7, 26.3, 24.6; 664, 637, 641 | 20.0, 20.5, 20.7; 692, 677, 680 |
| With one rendition | 17.3, 18.1, 16.3; 829, 825, 888 | 13.0, 12.2, 12.7; 915, 983, 943 |
| `thousand-nodes`, 109 nodes | Passed, 7 gaps, passed | Passed 3 times |
| 327 nodes | Passed 3 times | **3 gaps**, passed, passed |
| 999 nodes | Saturated and invalid, 171 violations, saturated and invalid | Passed 3 times |
| `starved-regional`: viewer-seconds out of budget from 5 s on | 11.8, 46, 26.8 | 1.4, 21.4, 0 |
| `starved-edge`: the same, on other nodes | 10.4, 24.2, 13 | 0, 0, 0 |

- The starved scenarios ran on other cores during the first two steps of each search on 10 cores. Each search's highest pass was its third step, on the quieter machine. Without that step the passes are 554, 554 and 639 against none, 832 and 832.
- At 990 channels the new code was overloaded. In one run, 48,006 frames were unacknowledged when the hosts' 2 s ended.
- Two searches of the old code on 8 cores never failed, so 1,050 is a lower bound.
- The variants lasted 20 s. In three of their six rounds the virtual cores waited 32 to 46 s for their host, two of them the old code's.
- The run with 3 gaps shared the machine with an analysis at low priority. We have no evidence that this caused them. The old code passed at 327 nodes, where it had failed before, so that size depends on the machine.
- The gains were not measured by channel limit at 60 fps or with one rendition. Every load has Zipf popularity, in whole or in part.

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| Twice the channels on 10 cores | The regional nodes are about 40% of the load. The rest is the generators, the edges and the emulator, and much of that is one write and one read for each frame | At 908 channels: regional 3.5 cores, generators 2.4, edges 1.2. [Two thirds of the emulator](idle-cost.md#a-busy-regional-node) is hosts' TCP in the kernel |
| 3.5 times from 2 to 8 cores | A node gives up chunks at 65% of 8 cores, and at 75% of 2 | [The tick's exclusive lock](replica-shards.md#what-stands-in-the-way) is the suspect, unconfirmed |
| 13 millicores | The profile is flat, and largely system calls, the cipher and cache misses. We asked four areas to halve their cost. Distribution lost 25 to 50%, and none of the others more than 16% | [Hosts](ingest-wake-ups.md), [links](idle-cost.md#a-busy-regional-node), [saving](saving-and-streaming-cost.md#what-stands-in-the-way), [distribution](cost-of-a-frame.md) |
| 1,150 viewers | 52% of an edge is the floor server's own work: sends and TLS | [No remaining option](cost-of-a-frame.md) gains over 3% |
| A starved regional node | With random stops and no visible steal, the verdict and the handover can take over 6 s | [Starved machines](starved-machines.md) |

Those entries also have each change's own gain, and what failed.

## Wrong guesses

- **One mutex keeps a node flat from 3 cores.** `5237dcef` already carried three times the channels on 8 cores that it carried on 2. The shards raised both figures more than their ratio.
- **Idle nodes were costly because of their timers.** The main cause was a link that [pinged for ever](bugs/slow-endless-pings.md).
