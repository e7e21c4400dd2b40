# Starved machines

## Problem

[The full-size runs](where-the-time-goes.md) left one tail: a machine that loses 60% of its time causes gaps at every site, for minutes. The target: viewers on other machines are within budget after 5 s and lose no audio, work returns only after recovery, and nothing flaps at the usual 10 to 30% of steal.

Replication, distribution and admission each inferred a slow node from lag or late streams. Those signs are averages that steal hardly moves, and they vanish with the load.

## The decision

| Option | Why not |
|---|---|
| Lower the limits of lag | Real machines at 55% steal showed 5 to 25 ms, as healthy busy ones do |
| Report a least lag while starved, which old nodes would understand too | The node's own lag also keeps it shedding video |
| A backoff on returns | It cannot be both long during the fault and under 5 s after it |
| Peers judge the node | The nodes of a site must agree on their owners, and a peer cannot see a node without load |
| **The node judges itself, by evidence that outlasts its load, and tells its peers** | Chosen. [The reference](../docs/reference/starvation.md) has the rules |

The level travels as a second report frame with an impossible cutoff, before the real one. Release 5237dcef keeps the last, so nothing is negotiated.

## Steal on real machines

From a rehearsal of `sobel-tenth` on 105 machines, before any of this. The rows are edge machines' seconds, by their mean steal over 3 s, without the worst machine and the lost site.

| Steal | Seconds | Mean delay of the last link, p50 and p99 | The machine's violations a second |
|---|--:|--:|--:|
| 0 to 5% | 5,382 | 8 and 44 ms | 1.7 |
| 20 to 25% | 617 | 11 and 43 ms | 1.1 |
| 30 to 35% | 453 | 13 and 44 ms | 1.2 |
| 35 to 40% | 318 | 14 and 49 ms | 4.6 |
| 45 to 50% | 201 | 20 and 89 ms | 19.6 |
| 55 to 60% | 219 | 26 and 111 ms | 26.7 |
| 65 to 70% | 42 | 40 and 179 ms | 48.6 |

Harm begins at about 36%. A replay of that run's steal, second by second, gave these episodes in 200 s. It ignores that steal falls when work leaves.

| Starved from, held from | Regional episodes, and those under 8 s | Edge episodes, and those under 8 s | Share of the edges' time |
|---|--:|--:|--:|
| 42%, 42% | 15, 3 | 53, 18 | 10% |
| 50%, 50% | 8, 1 | 33, 8 | 7% |
| 45%, 35% | 11, 1 | 34, 4 | 10% |
| 50%, 35% | 8, 1 | 22, 2 | 8% |

We took 47% and 36%, between the last two. Two machines at 44 and 61% over the run served their viewers without excess violations, so an edge moves present viewers only if it also delays them.

The worst machine had a lag of 7 ms, and media that waited 0.5 to 1.1 s in its network path. The rule for a node's own queue asked for a queue on the paths from all other sites, idle ones included, and the node kept probing routes. The round trip inside the site, where there is no bottleneck, is the new evidence for that.

## The second rehearsal

With the verdict, on other machines, the run had 28,371 violations against 125,943. Two of its three largest bursts came from one regional machine, whose steal fell to 0 for 2 s about every 12 s and then rose to 50 or 60%.

| Burst | Cause | Change |
|---|---|---|
| 4,900 gaps | The score fell to 0 in those 2 s, and 317 streams returned just before the next peak | The steal score takes 5 s to fall, and a relapse holds the node for 10 s or more |
| 4,100 gaps | It counted as level 0 after those 2 s, and took over 60 origins from another starved node, although it streamed only half of its channels. They moved again 3 s later | 36% of steal makes a node suspect for 10 s in place of 2 s. A node that has given up chunks takes no origins from one that keeps up |

In a replay of both runs' steal, the first change takes relapses within 10 s from 18 to 5, and the avoided time from 7.5 to 9.3%. With the second, 0.3% of the targets are starved within 5 s in place of 0.9%, and 77% of the machines are targets in place of 86%. Neither has run on separate machines.

## Late timers

Without steal time, only timers show stops. The figures are from 300 seeded machines in the detector's test model, with exponential stops and runs.

| Machine before the fault | False alarms a minute | After a peak of 1 s at 62% | Found at 60%, p50 and p90: stops of 50, 150 and 400 ms |
|---|--:|--:|---|
| Quiet | 0 | 0 | 2.9 and 5.9 s; 2.1 and 3.6 s; 2.8 and 5.2 s |
| 30% in stops of 30 ms | 0 | 0.3% | 5.0 s and over 15 s; 2.6 and 4.9 s; 3.2 and 6.9 s |
| 30% in stops of 60 ms | 0.04 | 0.7% | |

With stops of 400 ms, 2 to 6% of the machines are released early within 30 s. At 30% in stops of 100 ms, more than half have a false alarm in a minute. Two seconds of such stops cannot be told from 60%, so a move also needs a target without any sign of starvation.

| Attempt | Result |
|---|---|
| Late from 40 ms, with a fixed allowance of 20% | On real processes at 30% in stops of 30 ms, a peak starved one or two nodes in each run. |
| An allowance that follows the machine's own average | It followed the fault too: 18 of 200 machines took over 4 s, against 10, and stops of 50 ms took 8 s to find. It now follows the average of 3 to 6 s ago |
| No limit on a score's growth | Found 0.5 s sooner, but 11% of the peaks starved a quiet machine |
| Pauses from 300 ms exempt from that limit | Found 0.5 s sooner with stops of 400 ms, but 31 of 600 peaks starved a machine, against 12 or fewer. Undone |

## What else failed

| Attempt | Result |
|---|---|
| A replica takes origins from a starved node although it has just lagged itself | With every regional node short of CPU time, origins went to nodes that were not yet found starved. Audio had gaps of up to 5 s in the simulation. Undone |
| A probe of 0.9 times the earlier use, with a decay | It passed under a quota of 0.83. It now asks for 1.2 |
| A recovered node keeps the capacity that it had run into | We suspect that it streamed no chunks: returning viewers stalled for 2.2 s in all. They did not once the probe reset that state |
| Forced handovers as soon as the lag is 50 ms or the node sheds | With the successor 115 ms away, 19 moves gave 39 gaps and lost audio. Announced and between two parts, they gave none |
| Real-time busy loops on two cores as a model of steal | The kernel sees them, and moves threads. Neither release had more than a few stalls, so it reproduces nothing |

The `steal` fault stops the whole process, where a hypervisor stops single processors. `background-steal.yaml` first had stops of 20 to 50 ms on average, and up to five times that. With them, one or two nodes were still found starved in a run. The rehearsal then showed that the longest pause of a real machine with 10 to 30% of steal was 12 to 126 ms, and the scenario now has means of 10 to 30 ms.

## Results

On five cores of a shared virtual machine, with 1 to 5% of real steal. The figure is viewer-seconds out of budget from 5 s after the fault's start, for viewers on other machines. Each number is one run, and the runs did not alternate. The last column mixes builds, as it says.

| Fault | 5237dcef | ee31b8a6 | With the verdict |
|---|--:|--:|---|
| `starved-regional`: random stops of 150 ms | 21.4, and 6 gaps | 56.6, and 50 gaps | Final build: 0; 8.2 and 2 gaps. Earlier builds: 2.2; 0.4 and 2 gaps |
| `starved-edge`: random stops of 80 ms | 12.0 | 11.8 | Final build: 0.2. Earlier: 0 |
| An edge, stops of 150 ms | 16.0 | 0; 0.6 | Earlier: 0; 0.2; 0 |
| An edge, stops of 400 ms, or a quota of 40% | | | Earlier: 0; 0 |
| A regional node, stops of 50, 80 and 400 ms | | | Earlier: 0; 0; 3.2 and 7 gaps |
| A regional node, regular stops of 300 ms | | | Earlier: 0.2 |
| A regional node, stops of 20 ms and a simulated steal time of 60%, with the successor 31 or 115 ms away | | | Earlier: 0; 0.2 |
| A regional node, a quota of 40% | | | Earlier: 0, but 1 gap, and 0.6 s of audio lost in all |
| `background-steal` | | | Earlier: no origin, route or viewer moved in 2 of 2 runs |

No run with stops in this table lost audio. Single samples of 0.2 s also occur before the fault, so the scenarios' limit of 0 fails by noise on this machine. `slow-regional` passed at a tenth of its payload, with 11.8 s of audio lost in all. `slow-edge` met its thresholds there, but 11 redirects took 1.1 to 1.4 s ([K36](bugs/k36-late-redirects.md)).

## What stands in the way

- **The 5 s are tight for random stops.** In the run with 8.2, the verdict took about 4 s, and the announcement and the handovers 2.3 s more. A faster verdict starves machines at their usual peaks, as the attempts above show. Steal time has no such noise.
- **Origins return after a minute, not 5 s.** A return is an unannounced pause for viewers and gains only a shorter path, and the machines of the rehearsals relapsed often.
- **A quota stops a node harder than steal.** Its queue passes what players can wait for before the first origin has moved.
