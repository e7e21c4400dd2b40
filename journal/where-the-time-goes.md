# Where the time goes

The main job at full size: one run of `sobel-reduced.yaml` at `ba6ce61d`, with 1.5 million viewers of 2,000 channels for 200 s, on 256 machines of 8 vCPUs. That is the most that we could get. It is **reduced-payload, with whole parts**, because streaming would need about 6,000 vCPUs. The run is valid and has violations ([docs/scale.md](../docs/scale.md#the-full-run)).

`scenarios/tools/summarize_time.py */ --phases 0 50 80 110 140 200` prints the stages, the states and the violations. The stages come from histograms whose buckets double, so their quantiles are interpolated.

## The table

| | Limit | Typical | Slowest 1% | Half of the machines | 90% | The last | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|---|
| **A part's age from its end, ms** | | | | their p99 | their p99 | its p99 | |
| Cut at the origin | 110 | 126 | 191 | 150 | 200 | 200 | Hosts send every 50 ms |
| Flush (a duration) | | 1 | 7 | 6 | 13 | 13 | |
| Saved in two regions (a duration) | 31 to 118 | 117 | 317 | 284 | 319 | 605 | The round trip, and the cap |
| At the relay | 199 | 276 | 465 | 399 | 632 | 685 | Distance, and the cap |
| At the edge | 209 | 291 | 494 | 457 | 693 | 1,494 | Not examined |
| **Capture to playout, ms** | 409; 486 for the slowest 1% | 635 | 1,385; 1,100 without six machines | | | | Six saturated machines |
| **Join to first frame, ms** | | 145 | 1,750; 925 without those | | | | The same, and the lost site |
| **Seconds until 99% of a machine's viewers are in budget for 3 s** | | | | | | | |
| After the last arrival | 0 | | | 0 | 0 | 17 | Not examined |
| After the flash crowd of 500,000 | 0 | | | 0 | 0 | 3 | |
| After the cap, in its region | 1, a keyframe interval | | | 4 | 4 | 4 | 4.7% of the region's viewers are late 2 s after its end |
| After the loss of two sites | About 1, to detect it | | | 6 | 6 | 10; never, on 2 | A machine with hosts was starved then. The two stayed saturated |
| **Seconds from the loss to the end of the repair** | 20, the wait before it | | | 47 | 47 | 47 | Sampled every 3 s. One region gets all the copies |

| Share of the machines' time | Programs | Kernel, mostly sending and receiving | Disk | Withheld by the host | Idle | A task waits for a vCPU | Cores: nodes, generators, tunnels and others |
|---|--:|--:|--:|--:|--:|--:|---|
| 221 edge machines, 50 to 80 s | 30% | 23% | 0% | 4% | 43% | 26% | 337, 537, 89 |
| The same, 140 to 200 s | 30% | 25% | 0% | 4% | 42% | 29% | 347, 499, 122 |
| 23 regional machines, whole run | 12% | 17% | 1% | 5% | 65% | 9% | 29, 0, 22 |
| 12 machines with hosts, whole run | 5% | 12% | 0% | 4% | 79% | 4% | 0, 5, 10 |

These are means over all machines. From 140 s, the median edge machine is 59% busy, the 90th percentile 72% and the busiest 95%, steal included. Idle machines wait for the next part: the load is open-loop. The wait for a vCPU is Linux's CPU pressure, and overlaps the other columns.

## Beside the run before

That was at `e7c86ec9`, on other machines. The present ones had less than half its steal, and a processor without AVX-512, older than that of the rehearsals. **So no difference below is isolated.**

| | `e7c86ec9` | `ba6ce61d` |
|---|--:|--:|
| Valid | No | Yes |
| Violations; without the six worst machines | 2,040,987; 366,656 | 1,032,548; 340,298 |
| Out of budget; without them | 1.71%; 0.47% | 0.86%; 0.41% |
| Delay at p50; at p99 without them | 680; 1,315 ms | 635; 1,100 ms |
| Age at the edge, p50 and p99 | 331, 690 ms | 291, 494 ms |
| Edge and regional cores | 318, 28 | 313, 28 |
| Steal on edge and regional machines | 9%, 14% | 4%, 5% |

## The limits

**Delay.** A part's first frame waits 200 ms for the part's end and 100 ms for the encoder. The part then takes 10 ms to its origin, the shortest way through a follower to the viewer's region, and 10 ms to the edge. With the run's round trips and audiences that is 409 ms at the median, with no buffer and no processing. The measured 635 ms is **1.55 times the limit**. Of the 226 ms between them, about 16 are the hosts' batches, 66 are flushes, batches on links and queues up to the edge, and 144 are the edge's writes and the player's buffer.

**CPU.** A write costs 13 µs, and a viewer's bytes 8 µs a second at this payload ([the floor](edge-wake-ups.md#the-floor), on another processor). With 5 writes a second for push and 20 for LL-HLS, 1.5 million viewers need 139 cores. With all viewers present the edges took 337 to 357, **2.5 times the limit**. In the profiles of 11 edges, writes are 42%, producing responses 23% (5 of them `TCP_INFO`), receiving channels 13%, the scheduler 6% and reading requests 4%.

## What stands in the way

The aim was no violation apart from those of viewers on a starved machine. It is **missed, by 444,195**. A machine is starved in a second in which its host withholds half of its time, or in which it is 90% busy, and we count the 3 s after that too.

| Starved machine | Share of the edge machines' seconds | Violations |
|---|--:|--:|
| The viewer's own | 3% | 588,351 |
| Else another of its site | 14% | 68,257 |
| Else any regional machine, or one with hosts | 23% | 241,981 |
| None | 60% | 133,957 |

- **Four edge machines have 61% of the violations.** The three that we examined saturated, sent viewers to other machines, and did not recover. A moved viewer still runs on its machine, now behind the tunnel, which then sent 27,000 to 54,000 packets a second in place of 1,500 to 3,200. Real viewers do not share their edge's processor. One of the three had 4% steal and idle cores, but its tunnel took a whole core. It has 172,082 violations, and by its idle time it mostly does not count as starved.
- **244,000 gaps are in four seconds,** 113, 114, 121 and 122, on Dallas's channels at most sites. One of that region's two machines with hosts lost 55 to 70% of its time then, and three healthy origins wrote filler. We infer that the hosts were late. The schedule has no such fault, so the checker counts them.
- **The other 210 machines have 31,500 violations** outside those seconds, 12,600 of them in the four seconds after the loss of the sites.
- **No regional machine was starved for over 4 s in a row,** so this run does not test the [handover from one](starved-machines.md). [The rehearsals](scale-with-starved-machines.md) do.
- **On two of the saturated edges a channel stopped for good** ([HANG-31](bugs/hang-31-channel-stops-on-a-starved-edge.md)).

Generators on machines of their own would remove the first point, but every viewer would then cross a tunnel that takes a core for about 50,000 packets a second.
