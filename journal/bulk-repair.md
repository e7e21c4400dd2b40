# Bulk repair

## Problem

The stress tester, a model, restarted a regional node on an empty disk. Repair ran at 26 MB/s with 24 channels at full payload, and at 3.9 MB/s with 120 channels at a tenth of it, on a disk that wrote 915 MB/s.
Each part had its own message and read, and a node permitted `max(1000, 10 × streams)` parts a second. The target was ten times those rates, or 70% of the limit of disk, link or CPU, with a live p99 at most 50 ms higher.

## Decision

[Ranges](../docs/reference/replication.md#bulk-repair) accelerate the existing repair, and decide nothing. Only a single copy from the source of a round shows that it lacks a slot, so the arguments for sealed streams, former replicas and lost slots are unchanged. The same single copies serve tentative records and earlier releases.

| Option, rejected by reasoning | Why not |
|---|---|
| Raise the count of parts | A fixed count is wrong on every other machine, and each part would keep its message and its read |
| Ship whole segments | A segment mixes all channels and tentative records. With more than three regions, most of it is not for the receiver |
| Read ahead through the page cache for all streams | It works only while the history fits in memory |
| A round with each peer at once | The search of a sealed stream depends on the order of its rounds. Taking saved records from any peer within one round does not |
| Asynchronous direct I/O | It saves a copy, and needs raw system calls and a second path where it is refused |

## Measurements

`go test ./test -run '^$' -bench Repair -benchtime 1x -repair-history 160s`. All 12 processes, with the link emulator and the generator, shared three cores of a busy 32-core AMD EPYC virtual machine, and one disk.
The time includes the restart, the catch-up and the links' ramp, together about 2.5 s. Each copied byte was compared with a peer's. The p99 is that of the viewers' worst second, during the repair less before it. Runs of 3f67d85 alternated with the others, and were stopped after 10 to 18 s.

| Version | Load | History | MB/s | Rise of p99, ms |
|---|---|--:|--:|--:|
| 3f67d85 | full | 20 to 40 s | 20.7, 20.3, 21.6 | 0, 0, 0 |
| 3f67d85 | reduced | 15 to 60 s | 2.2, 3.1, 2.9 | 17, 0, 0 |
| Ranges, lag budget 5 ms, three threads | full | 200 s | 159 | 11 |
| | reduced | 60 s | 41, 43 | 39, 22 |
| Lag budget 10 ms, with frame streaming and at least two threads | full | 160 s | 128, 92, both unfinished after 16 s | 60, 109 |
| | reduced | 60 s | 34, 44 | 39, −14 |
| Lag budget 5 ms (the default), the same with the smaller playout buffer | full | 160 s | 108 | Viewers stalled |
| | reduced | 60 s | 16, unfinished after 15 s | Viewers stalled |
| A new node and peers of 65ef63e, and the reverse | full | 15 s | 22, 22 | 40, 0 |

The tester's rates for 3f67d85's code cover whole repairs, and are the fairer baseline. Against them, reduced payload gained 4 to 11 times, and **full payload missed the target of 260 MB/s** in every run.
The last two runs are the only ones of the final code. Live media took more CPU time in them, the p99 before the repair had fallen to 560 ms, and some second had a stall, although no promise was violated. They do not separate the repair from the follower's restart, which lengthens saves by itself. **The limit on the p99 is therefore not shown for the smaller buffer.**
The three cores were 57 to 84% busy during those repairs, against 25 to 55% before them, so the CPU is the nearest limit, but repair got only about half of what live media left. One short run held 230 to 270 MB/s for two seconds. No machine with cores for each node was measured, nor a capped link or a slow disk.

### On an idle machine

With 16 idle cores for each cluster, the final code copied 294 MB/s at full payload and 86 MB/s at reduced payload, which is 11 and 22 times the tester's rates. No viewer stalled. The p99 of the worst second rose by 31 and 64 ms, so **the second row misses the limit of 50 ms by 14 ms**. That second includes the follower's restart. The mean time to save a part rose by 10 and 4 ms. Each is one run.

What limits that row is not shown. Saves took only 4 ms longer, which suggests the restart and not the copying, but the control, a restart on an intact disk, has not been run.

## What each change gained

With the tester's script, 120 channels and 30 s of history:

| Reads of a range | MB/s |
|---|--:|
| Direct, one after another | 19, 27 |
| All announced with `FADV_WILLNEED`, then read and evicted | 36 |

The sources' lag, and not their CPU time, had limited the first: a goroutine keeps its processor through system calls that each wait for about 0.2 ms.

## What failed

- **A baseline that is the minimum of the last 40 s**, as in LEDBAT. The controller holds the delay at baseline plus budget, so each period added the budget again. A test of five minutes showed the rate doubling. A baseline now rises only while repair is idle or at its least rate. The window's latency had the same flaw, and now comes from the link.
- **Wrong guess: one thread.** We believed that regional nodes ran on one thread, and wrote a reservation of two more. They had all three, and it gave 43 against 41 MB/s. It was deleted. Regional nodes have since begun to vary their threads, and the reservation was not tried again.
- **A lag budget of 10 ms** was no faster, and broke the limit on the p99. The machine was busier in those runs, so the comparison is not clean.
- **Ranges in the cluster simulation.** With them, `TestEveryChannelKeepsItsAudioOnOverloadedNodes/0.1` has an audio gap of 2.8 s at its seed. Over 80 seeds, the gap passed 2 s in 8 without ranges and in 12 with them, and its mean was 1.19 and 1.16 s. So the overload has that weakness either way, and 80 seeds do not show whether ranges add to it. Holding repair below the capacity of the last saturation lowered the time out of budget from 7.7 to 7.1 in 20 seeds, against 6.4 without ranges, and did not fix the seed. The weakness was [a move to a node that only looked idle](overload-recovery.md#with-streaming). With that fixed, the cluster simulation uses ranges too.

## Start time and memory

`go test ./internal/storage/store -bench Open`, 100 channels with three renditions, tables in memory, three starts each:

| History | Start | Retained heap | For each entry |
|---|--:|--:|---|
| 6 minutes | 0.54 s | 25 MB | 3.0 µs, 141 bytes |
| 1 hour | 6.3 s | 217 MB | 3.5 µs, 120 bytes |

Both are linear, so nothing was changed. A fifth of the time is a second decoding of each table, for the check of truncation. This measures the part log and the state machine, and not a whole node with its catch-up and first scrub.

`BenchmarkRestart` then measured a whole node: ten times the history doubled the time until it was ready, from 1.0 to 2.0 s, and raised its memory from 177 to 308 MB. That is about 280 bytes of resident memory for each of 470,000 further parts. Neither grows faster than the history, so nothing was changed.
