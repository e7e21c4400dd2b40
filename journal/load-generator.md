# The load generator

## Problem

`livedge bench` has to drive 1.5 million viewers and check every part that each receives. A generator that runs late produces the same symptoms as a broken cluster: stalls, old playlists and late host frames. It must be cheap, and it must say when it is the cause.

## Design

- Every schedule is a pure function of the scenario and the seed, with one random stream per viewer. Shards need no communication, and a session's start never depends on the cluster's answers.
- The checker is a stream consumer with fixed-size state per session. Results are counters and fixed-bucket histograms, so they merge exactly. A run is invalid if a 20 ms ticker, the joins or the hosts' frames run late.
- Thresholds can filter by time, but keeping each second of each (region, cohort, group, popularity) cell would make results large. Cells are instead cut only at the times that the scenario's thresholds name, and the per-second series is kept by region only.

## What failed

All figures are for `steady.yaml` (3,000 viewers, full payload) on a 32-core virtual machine that other jobs shared, so they show directions and not limits.

| Attempt | Result |
|---|---|
| History as one gob stream behind one mutex | Timers 13 s late at p99, and 9.5 GB in the generator. Each session now encodes into its own buffer and hands over a block a second |
| Hosts and viewers in one process, default garbage collection | 6.1 cores. The profile had 6.6% in allocation assists, mostly for the last-mile emulator's chunks, and 1.4% of host frames were over 100 ms late. A late host stalls every viewer of its channel |
| Hosts in their own process, `GOGC=300`, at most 8 threads, changed together | 4.1 cores, and under 1% of frames late |
| `nice -8` against the other jobs | No effect: the kernel's autogroups weigh sessions, not processes |

Stalls clustered in the first 10 s, while viewers arrived. One cause there is the descriptor table: Linux doubles it on demand and waits for an RCU grace period each time, during which every thread that opens a socket blocks. A loop of `dup` in a threaded process took 24 to 40 ms at each of descriptors 256, 512, … 16,384. `descriptor.ReserveTable` now grows it once at the start. Its effect on a whole run was not isolated from the machine's other load.

## Cost

With 4,000 viewers (90% push, 10% LL-HLS, sessions of 60 s), `scale.payload` 0.02 and ideal last miles, the viewers' process used 0.64 ms of CPU per viewer-second. Tracing, hashing, parsing and checking were 13% of that. The rest is `client.Viewer` and its system calls, so a cheaper checker would gain little. Parts are hashed and parsed for every viewer; a cache of parsed parts was planned and turned out not to be needed, since parsing is 3%.

## Cutting the cost of a viewer

The workload is 3,500 `push-single` and 390 LL-HLS viewers of 200 channels at 2% payload, with sessions of 60 s, for 40 s on an 8-core virtual machine. The figure is the viewer process's CPU time in its profile. The same binary varied from 34 to 47 core-seconds with what else ran on the host, so only neighboring runs compare.

| Change | Core-seconds |
|---|---|
| `GOMAXPROCS` 8, 2 and 1, one run each | 42.6, 32.8 and 30.7. With 1, p99 delay rose by 100 ms |
| Two threads, no allocation for a part, fewer timer resets; alternating | 40.3, 34.4 and 43.1 before; 34.2, 33.4 and 34.5 after |
| All changes, with adaptive threads and raw system calls, beside Chromium; alternating | 47.1, 46.7 and 46.4 before; 39.7, 39.1 and 41.0 after |
| Of that, decoding each playlist once for all viewers | 39.6, 41.1 and 42.9 without it: 3%, near the noise. It gains more when many viewers share a channel, which was not measured |
| Transparent huge pages for the heap, two paired runs on an overloaded machine | 6% and 12% less, for more memory. Not built: it is a setting of the machine |

That is 15% in all. What remains is flat. The kernel has 27%, and no function has more than 2.5%. The top ones are the first to touch a viewer's state after 200 ms, so the cost is cache and TLB misses. An LL-HLS viewer costs 4.7 times as much as a push viewer. Going much lower needs one event loop with the state of all viewers in arrays, which would no longer be the public client.

With streaming, at 20 writes a second, a viewer costs 0.6 ms a second on a Xeon, and its edge 0.3 ms. The profile is as flat: the kernel has 24%, the checker 8%, reading stamps 7%, and no function more than 2.1%. We changed nothing in the client for that. The gains were elsewhere: [half the writes at a low bitrate, and odd ports](scale-with-streaming.md#runs-n-to-s). With both, a viewer with whole parts costs 0.3 ms on the machines of the full run.

A viewer behind a capped or lossy last mile costs about 3 ms a second at full payload, and one behind a plain delay about 1 ms. `load.EstimateViewerCores` uses these figures to keep a process at 2.5 cores ([viewer-ladder.md](viewer-ladder.md#the-scenario-at-full-size)).
