# Where the time goes

The main job at full size: one run of `sobel-reduced.yaml` at `e7c86ec9`, with 1.5 million viewers of 2,000 channels for 200 s, on 256 machines of 8 vCPUs. That is the most that we could get. It is **reduced-payload, with whole parts**, because streaming would need about 6,000 vCPUs. The run is invalid and has violations ([docs/scale.md](../docs/scale.md#the-full-run)).

`scenarios/tools/summarize_time.py */ --phases 0 50 80 110 140 200` prints the stages, the states and the violations. The stages come from histograms whose buckets double, so their quantiles are interpolated.

## The table

| | Limit | Typical | Slowest 1% | Half of the machines | 90% | The last | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|---|
| **A part's age from its end, ms** | | | | their p99 | their p99 | its p99 | |
| Cut at the origin | 110 | 127 | 195 | 196 | 210 | 249 | Hosts send every 50 ms |
| Flush (a duration) | | 2 | 28 | 14 | 62 | 84 | Not separated from steal |
| Saved in two regions (a duration) | 31 to 118 | 133 | 464 | 316 | 623 | 632 | The round trip, and the cap |
| At the relay | 199 | 296 | 648 | 624 | 695 | 703 | Distance |
| At the edge | 209 | 331 | 690 | 677 | 827 | Beyond the histogram | A starved machine |
| **Capture to playout, ms** | 409; 486 for the slowest 1% | 680 | Infinite; 1,315 without six machines | | | | Six starved machines |
| **Join to first frame, ms** | | 150 | 8,700; 1,795 without those | | | | The same, and the lost site |
| **Seconds until 99% of a machine's viewers are in budget for 3 s** | | | | | | | |
| After the last arrival | 0 | | | 0 | 0 | Never, on 2 | Steal of 51 and 64% over the run |
| After the flash crowd of 500,000 | 0 | | | 0 | 0 | Never, on 2 | The same |
| After the cap, in its region | 1, a keyframe interval | | | 4 | 7 | Never, on 1 | Steal of 40 to 70% |
| After the loss of two sites | About 1, to detect it | | | 1 | 4 | 11 at the lost site; 28 and 54 on two others; never, on 4 | Steal; the lost site's viewers cross a tunnel |
| **Seconds from the loss to the end of the repair** | 20, the wait before it | | | 47 | 51 | 51 | The three nodes of one region get all 1,001 copies, and the last had the most |

| Share of the machines' time | Programs | Kernel, mostly sending and receiving | Disk | Withheld by the host | Idle | A task waits for a vCPU | Cores: nodes, generators, tunnels and others |
|---|--:|--:|--:|--:|--:|--:|---|
| 221 edge machines, 50 to 80 s | 25% | 22% | 0% | 10% | 44% | 26% | 318, 452, 100 |
| The same, 140 to 200 s | 26% | 24% | 0% | 8% | 43% | 27% | 318, 425, 141 |
| 23 regional machines, whole run | 12% | 17% | 3% | 14% | 53% | 13% | 29, 0, 20 |
| 12 machines with hosts, whole run | 4% | 11% | 0% | 7% | 78% | 4% | 0, 5, 9 |

These are means over all machines. From 140 s, the median edge machine is 56% busy, the 90th percentile 71% and the busiest 95%, steal included. Idle machines wait for the next part: the load is open-loop. The wait for a vCPU is Linux's CPU pressure, and overlaps the other columns.

## The limits

**Delay.** A part's first frame waits 200 ms for the part's end and 100 ms for the encoder. The part then takes 10 ms to its origin, the shortest way through a follower to the viewer's region, and 10 ms to the edge. With the run's round trips and audiences that is 409 ms at the median, with no buffer and no processing. The measured 680 ms is **1.7 times the limit**. Of the 271 ms between them, about 17 are the hosts' batches, 105 are flushes, batches on links and queues up to the edge, and 150 are the edge's writes and the player's buffer.

**CPU.** A write costs 13 µs, and a viewer's bytes 8 µs a second at this payload ([the floor](edge-wake-ups.md#the-floor)). With 5 writes a second for push and 20 for LL-HLS, 1.5 million viewers need 139 cores. The edges took 318, **2.3 times the limit**. In a rehearsal's profile of six edges, writes are 39%, receiving about 600 channels and rendering their playlists 18%, producing responses 22% (5 of them `TCP_INFO`), reading requests 4%, the scheduler 4% and the collector 3%.

## What stands in the way

The typical machine is not the limit: the tail is. A machine is starved in a second in which its host withholds half of its time, or in which it is 90% busy, and we count the 3 s after that too.

| Starved machine | Share of the edge machines' seconds | Violations |
|---|--:|--:|
| The viewer's own | 5% | 1,771,029 |
| Else another of its site | 20% | 89,098 |
| Else any regional machine, or one with hosts | 70% | 177,268 |
| None | 4% | 3,590 |

The third row says little, since one of 35 machines was nearly always starved. But 155,000 of the run's violations are in two seconds, in which one regional machine lost 64 to 69% of its time.

- **Six edge machines have 82% of the violations.** Five lost up to 65 to 82% of a second. Their edges shed load as designed, to between 900 and 2,300 viewers. But a redirected viewer still runs on the starved machine, and now behind its tunnel, which sent 28,000 to 39,000 packets a second against a median of 5,700. Real viewers do not share their edge's processor.
- **The sixth had 3% steal.** Beside a machine with 33%, it grew to 12,354 viewers, saturated, and then stayed in the same state as those five.
- **A starved regional node can keep its channels**, although its machine loses 60% of its time for minutes. It causes gaps on its channels at every site ([run S](scale-with-streaming.md#runs-n-to-s)). This is the product's largest remaining tail.

Generators on machines of their own would remove the first point, but every viewer would then cross a tunnel that takes a core for about 50,000 packets a second.
