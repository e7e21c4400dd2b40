# Measuring overload where the work waits

## Problem

`regional-degradation` collapsed before its first fault, with silences of 41 to 63 s ([HANG-22](bugs/hang-22-node-stalls-on-its-locks.md)). The nodes' goroutines waited for the replica's mutex and for channels' mutexes. A waiting goroutine is not runnable, so the nodes reported 10 to 35 ms of lag and 22 to 45% utilization. A node with one thread had the opposite fault, and took a garbage collection for an overload ([LIVE-19](bugs/live-19-garbage-collection-as-overload.md)).

## Design

[The manual](../docs/reference/replication.md#overload) has the rules.

| Choice | Instead of | Why |
|---|---|---|
| The queues' ages enter the transport's lag | A second figure for the replica alone | Peers' timeouts and room checks, and the edges' routes, already read that lag |
| Queries join the action queue, and one caller runs them all | Sharding the mutex | Hundreds of waiters pass a mutex on at the scheduler's pace. The work under it is about 0.3 cores for 1,000 channels, so one thread suffices |
| A goroutine for each origin takes its notices and ticks | `TryLock` in the shared goroutines | A busy channel could be skipped for ever |
| A moderate lag raises the overload share more slowly | Smoothing over 2.5 s | That would also delay the failover from a starved node or a slow disk |
| Hosts send in batches to a late node | Only shedding video | At 4% payload, a node without any video still read every header and audio frame singly |

## Each step

Three regional nodes share two cores, with 600 channels of `regional-degradation` that need about 3.3. The machine was busy. One run a row, of 35 s unless stated.

| Build | Longest silence | Origin starts |
|---|--:|--:|
| 5237dcef | 32 s | 279 |
| Lag and utilization from the queues, and a goroutine for each origin | 23 s | 69 |
| And room relative to the capacity, the tick in the queue, faster shedding | 20 s | 17 |
| And send intervals (the second run had 25 s) | 4.0, 5.8 s | 45, 73 |
| The third row with hosts that always batch for 200 ms, 25 s | 2.0 s | 106 |

So at this payload and 165% load, audio alone barely fits, and P4 is still missed.

`regional-degradation` unchanged, on 32 virtual cores of an AMD EPYC, with data on tmpfs. Steal is the hypervisor's, averaged over the run.

| Build | Steal | Longest silence | Frames unsaved | Origin starts, most for a channel | Violations |
|---|--:|--:|--:|--:|---|
| The first step | 3% | 8.8 s | 2.4 million | 2,350, 6 | 38,818 |
| The second, with `GOGC=300` | 6% | 9.9 s | 4.4 million | 2,815, 6 | 69,011 |
| All | 0% | 0.7 s | 0 | 216, 2 | 276 `P3.gap_cause`, 3 `P5.delay` |
| All | 0% | 1.0 s | 0 | 221, 3 | 162 `P3.gap_cause`, 1 `P5.delay` |
| All | 0% | 0.9 s | 0 | 211, 2 | 2 `P4.video_return` |
| All, slower resumption, `GOGC=200` | 0% | 1.2 s | 0 | 288, 3 | 136 `P3.gap_cause`, 2 `P5.delay` |
| The same | 12% | 21 s | 4.7 million | 2,943, 7 | 63,269 |
| All, slower resumption | 21% | 45 s | 8.8 million | 720, 3 | 78,509 |
| All | 50% | 98 s | 15.5 million | 2,653, 5 | 64,813 |

The first two rows had steal and the next three none, so this table does not isolate the gain of the send interval. The last row includes 37 `P1.read_back` and 78 `P4.false_end`, whose messages were not kept. At five times the load that fits, we got 238 of the former, of which the three that we read were answers of 503, and none of the latter.

The other scenarios ran side by side on the same kind of machine, on 5 to 16 cores each:

| Scenario | Runs passed | Longest silence of each run |
|---|--:|--:|
| `regional-overload` at 180% | 3 of 3 | 0.3, 0.5, 0.3 s |
| The same at 200%, with 1.1 GB for the three nodes, as at 180% | 2 of 2 | 0.9, 1.2 s |
| `recovery-partition` | 2 of 2 | 1.3, 1.9 s |
| `recovery-pause` | 2 of 2 | 1.99, 1.2 s |
| `recovery-starvation` | 2 of 2 | 0.3, 0.1 s |
| `recovery-busy-nodes` | 2 of 2 | 1.3, 1.3 s |
| `recovery-whole-cores` | 1 of 1 | 1.3 s |
| `slow-regional` | **0 of 1**: no violation, but over 1% of the viewers were late in second 33 | 1.5 s |

The first run of each of the first six rows preceded the send interval. During `slow-regional` the virtual cores waited for the hypervisor for 13% of the time that they ran. It had passed one run of two before, so we cannot say whether this work changed it.

## What stands in the way of `regional-degradation`

It still fails its thresholds. The baseline p99 is 740 to 1,110 ms against 420, and there are 9 to 2,232 gaps on healthy paths.

The limit of 420 ms needs chunks for nearly every channel, and the machine has no room for that. The regional nodes take 13 cores, the generators 7.6, and the edges and the emulators about 3 each. The machine is 75% busy before the first viewer joins, and 80 to 97% afterwards, with up to 113 runnable threads. A node's threads then wait 3 to 4 s a second for a core, and run for 2.2. Its mutex is held for 60 to 100% of the time, where it is 40% before the viewers join. The peaks coincide with garbage collections. So the nodes give up chunks, resume them over 10 s, and give them up again.

The profile is flat: reading hosts' frames 17%, the cutter 13%, the work under the mutex 14%, allocation 10%. Passing needs less CPU time for each channel, or generators on another machine.

## What failed

| Attempt | What happened |
|---|---|
| Utilization with the mutex's share as the remembered capacity | A saturated mutex reads 100%, so the node forgot that it had got few cores. The capacity is now in cores alone |
| The background target times the capacity | A node without a CPU measurement had capacity 0, and a simulated repair never ended |
| The tick waits for the mutex | Behind other waiters that each ran a long batch, it was missing for 2 to 3 s |
| Threads are not added after a late timer | No better in two runs of 25 s, which had up to 17% steal |
| `GOGC=400` | 0.8% out of budget in place of 7.3% in one run of 25 s, before the send interval. `GOGC=200` gave nothing afterwards, so the pacing is unchanged |
| Chunks resume in proportion to the room | No gain in the one run without steal, which also had `GOGC=200` |

Not tried: a host that knows the cuts could write once for each part of a channel that is not streamed, without any delay.
