# Running the full load on separate machines

## Problem

One machine holds about 3,000 full-payload viewers with the whole cluster and the emulator. The target is 1.5 million. At most 2,048 cores were available, for about 15 minutes, so the generator, the edges and the tunnels between the machines had to share them. docs/scale.md has the results; this page has the way there.

## Fitting the viewers

Each run below had 2,000 channels, 150,000 viewers (10% on LL-HLS) and 42 machines of 8 cores, with 6,250 viewers on each edge machine. Each is one run.

| Setup | Edge cores | Generator cores | Regional cores | Result |
|---|--:|--:|--:|---|
| Two push responses a viewer, two edge processes a machine, hosts send every frame at once | 62 | 72 | 34 | Clean up to about 80,000 viewers. Then the edge machines saturated, and 60% of viewers ended on hold. |
| One push response, one edge process a machine, hosts send every 50 ms | 45 | 61 | 29 | Passed, with p99 840 ms. Machines were about 68% busy. |

The three changes were made together, so their separate gains are unknown. Two processes on a machine each subscribe to most channels, which is why the large runs have 259 node processes and not 1,000.

The regional machines were 78% busy while livedge used 35% of them. The rest was the tunnels' cost for each packet. That led to writing busy links on a common 4 ms grid.

## What the faults found

- **A regional and an edge site frozen, 150,000 viewers.** No frame was lost and P1 held, but there were 807 silences over 2 s (the longest 4.2 s) and 639 playlists that listed media at 5.05 to 5.12 s. A failover could pick a second dead node, so two detections ran in series; a new origin hashed 30 s of video for each channel under a lock; and the edge unlisted too close to the limit. All three were changed. The run was not repeated by itself afterwards.
- **A region's links capped to twice the audio, 150,000 viewers.** Channels hosted there took the slow link for a lost quorum and started new generations, and 52,855 unacknowledged frames were lost. A new generation now needs 20 s of silence. This was not measured again at that size.
- **1.5 million viewers.** The p99 held until about 1.3 million. From about 1.15 million, machines began to saturate, most of them in one region; at full load five were over 95% busy, and 2% of viewers were on hold. The site loss then collapsed the cluster.
- **The site loss at 1 million**, to separate overload from design. The machines were about 65% busy before it, and it still collapsed, with the number on hold growing for 20 s. Against the clean run:

  | Counter | Without the loss | With it |
  |---|--:|--:|
  | Fetches of overdue parts by edges | 6,460 | 14.4 million |
  | Route changes by edges, for a failed peer | 0 | 311,411 |
  | Peers taken for silent | 0 | 3,209 |
  | Audio messages that expired in link queues | 0 | 3.4 million |

  The likely mechanism is a feedback loop: the loss makes parts overdue at every edge at once, the fetches and moved viewers saturate some machines, their peers take them for silent and move more load. We did not confirm it.

## Wrong guesses

- We expected the site loss to behave at 1 million as at 150,000, where it cleared within 5 s. It has a threshold between the two.
- A reading of 100% CPU during the cap was a header line of `vmstat` that our script took for a sample.

Afterwards, fetches got a rate limit for each peer. It has not been measured at this size.

## What to try next

1. Reproduce the collapse cheaply, with CPU-limited edges in sites of five nodes.
2. Set `max_viewers` and `cpu_cores` in the topology. The large runs had neither, so no site refused a join and the controller saw no scarce resource.
3. Scale the silence timeout with a peer's recent lag, and cap the route changes a node makes in a second.
