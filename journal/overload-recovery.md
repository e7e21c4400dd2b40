# Recovery from overload

## Problem

After a fault of a minute, regional nodes with a steady load of 70% could stay collapsed for good ([HANG-21](bugs/hang-21-cpu-starvation.md)). Hosts resent their
backlog to each new origin, the lag moved origins, and each move restarted the resend.

The target was that 99% of viewers are within budget 10 s after a partition, pause or starvation of 60 s at 70% load, and 30 s after it at 90%, with at most 3 origin
starts for a channel and no acknowledged frame lost. At 120%, every channel keeps its audio.

## Reproduction

| Where | Result |
|---|---|
| 65ef63e, 40 channels, partition of a region, 0.45 cores a node (58% load) | Recovered |
| The same with 0.36 cores (72%) | Not recovered after 60 s: 663 origin starts, 22 for one channel, 132,857 frames unsaved |
| 65ef63e, 50 channels, 15 s at 0.05 cores, 0.3 cores otherwise | Recovered in 4 s. The steady load was not recorded |
| The simulation as it was | Could not collapse: bytes cost no CPU time, and its hosts had no backlog |
| The simulation with both (commit "Simulate the CPU cost of ingest, a host's backlog and pauses"), 70% load | Not recovered 60 s after a partition, a pause or starvation: 451, 456 and 715 origin starts, and a growing backlog |

## Design

[docs/replication.md](../docs/reference/replication.md#overload) has the rules. They are all in the replication machine, so the simulation runs the real ones.

No constant states the speed of a machine. The node divides its CPU time by the parts that it handles, which gives both the spare rate and the cost of a further origin.

The target of a move decides, and no load is gossiped. It knows its own load exactly, it can reserve what it has just accepted, and an older origin
simply lacks the flag that makes a handover optional.

## Each change's gain

The simulation, with 40 channels, the busiest node at 90% and one change removed at a time. A cell has the origin starts, and the seconds after the
fault in which over 1% of the viewers were out of budget, of 60. The partition's failover accounts for 14 starts.

| Without | Partition | Pause | Starvation |
|---|--:|--:|--:|
| Nothing | 17, 8 s | 0, 3 s | 0, 3 s |
| Credit for hosts | 126, 36 s | 0, 19 s | 271, 60 s |
| The transfer rate from the measured CPU time | 63, 41 s | 0, 38 s | 22, 25 s |
| The peer's rate in acknowledgements | 20, 25 s | 0, 3 s | 0, 4 s |
| The target's check for room | 17, 8 s | 0, 3 s | 470, 4 s |
| Shedding at the hosts | 24, 11 s | 1, 7 s | 101, 12 s |
| Timeouts that grow with lag and pauses | 17, 8 s | 36, 5 s | 0, 3 s |

Every row has hosts that resume at the live point. Real processes with the machine's changes alone, and hosts that resent everything in order, still had 3 to 7
elections a second 25 s after a partition and after starvation. I stopped those two runs.

## Real processes

Forty channels at full payload on three regional nodes, unless stated. "Before" is 65ef63e's node and host code under the new bench. The machine was shared with builds and other
clusters, so the same scenario used 0.28 to 0.35 cores a node. "After" spans the last commits, not one build. A time is the last second after the fault with over 1% out of budget.

| Scenario | Before | Origin starts | After | Origin starts |
|---|---|--:|---|--:|
| `recovery-partition` | over 40 s; 10 s | 343; 100 | 3 s; 0 s; 25 s, with the generator 43 ms late at p99 | 20; 21; 24 |
| `recovery-pause` | over 40 s, 279,569 frames unsaved | 434 | 6 s; 18 s, for 1.4% in one second; 22 s, in an invalid run | 0; 14; 13 |
| The same, once abandoned connections got no TLS handshake | | | 4 s; over 40 s for 2 channels; 3 s | 0; 0; 0 |
| `recovery-starvation` | over 40 s, 293,522 frames unsaved | 570 | 5 s in three runs | 19; 0; 0 |
| `recovery-busy-nodes` | over 50 s, 104,802 frames unsaved | 327 | 3 s; 31 s; 30 s | 22; 64; 65 |
| `recovery-whole-cores`, 240 channels at reduced payload | not run | | over 40 s with all processes on 6 cores; 14 s on 9 | 226; 155 |
| `recovery-partition` with hosts of version 1 | | | The viewers of the 14 cut-off hosts had no video for the remaining 40 s | 18 |

The last two runs of `recovery-busy-nodes` ran at the same time, and the machine's disk stalled for 5.5 s in both. One run of `recovery-starvation` had 4,980 frames unsaved 2 minutes
after its shows, while background work could use only half of an idle node. That limit is now 75%, and the scenario was not repeated with it.

At 120% nothing was shed in one run, because a throttled process batches more and needs less. The longest audio gap was 137 ms at 150% and 979 ms at 180%.

| Failover scenario | Before | After |
|---|---|---|
| `slow-regional`, half the channels: viewer-seconds out of budget | 153; 224 | 205, with a P5 violation; 120; 137 |
| `capped-regional-site` | Misses its threshold | Misses it too, and 2 viewers lacked video for over 6 s |
| `lossy-host-uplink` | Passes | Passes |
| `site-loss`, `rolling-restart`, a fifth of the channels | not run | Pass |

## What failed

| Attempt | What happened | Instead |
|---|---|---|
| Shed and move as soon as a node is late at over 90% | 27 origins moved in the second after a partition, to a node that had been idle in it | A node that shed must stay short for 1 s, and a node that has returned accepts nothing for 2.5 s |
| An origin costs two followers, as measured | The target took 24 of 27 origins and was overloaded itself. 220 starts | Three followers, so each step fills about half of the room. 26 starts |
| Background work up to 90% of the CPU | A garbage collection of 160 ms on 0.38 cores put 17% of the viewers out of budget, 20 s after the recovery | Up to 75%, or half of what live media leaves |
| Room from the live share of the measured load | A background part costs about a sixth of a live one, so a node at 70% estimated 30% | Room is checked against the whole load, and a refusal pauses background work for the next request |
| Room against the declared cores only | Under a limit that no node knew of, all had room: 218 starts, 6 for a channel | A node remembers the load at which it shed. 19 starts, 1 for a channel, in a harsher run |
| A least rate of 16 parts a second, then of 1/64 of the live rate | Five kinds of background work each took it, in batches of 32 parts, and saturated a simulated node at 90% | 1/256, and batches of one second |
| An entry that waits 700 ms means a stalled disk | Under starvation it waited for the CPU, and every node handed all its origins to the others, with no check for room | The limit grows with the lag |
| Skip to the live point at a Start if any frame is 2 s old | With a withheld rendition that was every Start, and viewers missed 5 to 8 audio frames at each move | Skip only if nothing was saved for 2 s |
| Hosts ask with their pings | Not built: pings have fixed phases, so the same host would always take a tick's credit | The origin's tick visits the channels in random order |

## Limits

- At 90% load the backlog drains slowly. In the simulation, a tenth of a minute's backlog of the whole tier was saved in 60 s, so hosts would discard their top rendition after 5 minutes.
- A node sheds only the video of its own hosts. At 180% load, one node took no video from its hosts while it still followed the top renditions of another. Its links shed those only
  once they had a queue. Audio continued, but 25 viewers lacked video for over 6 s.
- A host of version 1 has its live video behind its backlog in one connection. Reading and dropping the backlog would keep that video live, but the host resends only after a
  reconnect, and then everything.
- With a fifth of the CPU time, nodes cannot carry even the audio, which takes about a quarter.

## With streaming

On an idle 32-core machine, with six scenarios side by side, no `recovery-*` scenario passed. All but the one with whole cores had late viewers even before their fault.

| Change | Why | Gain |
|---|---|---|
| Chunks resume only while all work takes under 70% | The estimate of the live load is a lower bound, so chunks resumed on top of a backlog. A sample showed the share rise from 0 to 0.9 at 85% load, and then shedding | Not measured alone |
| A node that sheds video ends all chunks at once | Chunks ran for 2 s into a saturation | `regional-overload` in the simulation: seeds with an audio gap over 2 s fell from 2 to 0 of 12. After the next changes, 2 of 24 had one again |
| Background work stops while a node above 75% is late | The halving on lag applied to a limit of 1,000 parts a second, which was never the binding one | None seen: the seed that failed still failed |
| Background work gets a third, not half, of what is left | Nodes at 90% ran at 98% | Simulated `recovery-pause` at 90%: seeds with late viewers fell from 3 to 0 of 8. The backlog drains about half as fast |
| No optional origin in the 2.5 s after a lag of 25 ms | Peers shed towards a late node, so it looked idle. One took five origins at a lag of 13 ms, and went silent | 24 seeds of `regional-overload`: mean longest gap from 0.94 to 0.44 s, over 2 s from 2 to 0, most starts of a channel from 4 to 2 |

With all five, `recovery-whole-cores` had one late second, the third after the fault, where it had had 14 up to the 34th. Its 81 unexplained gaps were gone.

### The machine's memory

The second measurement ran eight clusters at once. Each was almost clean until about 93 s, and all had late viewers from then on:

| Variant of `recovery-starvation` | Late seconds after the recovery |
|---|---|
| Default | 93 to 97, 101 to 105, 109 |
| Viewers take whole parts | 93 to 109 |
| `GOGC=100` | 94 to 99, 103 to 109 |
| Chunks end at 65% and resume at 55% | 94, 99 to 109 |

So neither streaming nor the collector is the cause, which were our two guesses. The build had written to 50 GB of memory beforehand, and that lengthened it by 117 s: memory that this virtual machine uses for the first time costs at least 2.3 s a gigabyte.
A node writes 21 MB/s to tmpfs, so that is 0.05 to 0.07 of its 0.38 cores. Eight clusters pass 50 GB at about that time, and the nodes' use rose from 0.27 to 0.33 cores. The first measurement had no such preparation, and was late from its first second.
This fits, but no run has confirmed it. Such a node is at 85 to 90% of its cores, and not at the 70% of the target.

### A starved machine

A `rolling-restart` under 49% steal had [ended with 102,497 frames unacknowledged](full-size-runs-with-streaming.md), but its starvation never ended. We ran it with 12 channels and 90 viewers on three cores, of which busy loops at the highest priority took three quarters from 15 to 105 s.

| Viewers | Frames unacknowledged | All viewers late until | Later seconds with over 1% |
|---|--:|--:|---|
| Streaming | 0 of 267,944 | 110 s at most | 11, with at most 13% |
| Whole parts | 0 of 267,955 | 108 s at most | 6, with at most 40% |

The cluster recovers either way, and nothing was changed for it. The later seconds coincide with the scenario's restarts on a machine with steal of its own.

## The last runs

Three runs of each scenario at e7c86ec9, side by side on an idle 32-core machine whose memory had been written to before. 12 of 15 passed, and the one run of `recovery-busy-nodes`. [The manual](../docs/guarantees.md#recovery-under-load) has the table. The load before the fault was not measured again.

No viewers were late from the 23rd second on, which supports the guess about the machine's memory. Every failure was `P4.silence`: 1 viewer after a partition, and 25 and 3 after a pause, with 2.4 to 2.8 s.

We traced two viewers of a `recovery-pause` with 16 channels and 0.2 cores a node, on three busy cores. Times are from the end of the pause:

| Step | First viewer | Second viewer |
|---|--:|--:|
| The host's first frame that is live again was captured at | 0.74 s | 0.72 s |
| The first entries reach the viewer, all at once | 1.40 s | 1.75 s |
| Filler among them, before that frame | 0.69 s | 0.68 s |
| Counted silence | 2.05 s | 2.42 s |

The silence equals the second and third rows together: the player starts at the oldest entry that it gets, and so plays the filler although the host's audio is already in its buffer. The second row is the time in which paused nodes reconnect their hosts, replicas and edges on a fraction of a core, and was not divided further. Skipping leading filler would have brought both under 2 s. It changes where every player resumes, and was not built.
