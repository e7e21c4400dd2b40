# Memory of a regional node

## Problem

On `site-load.yaml`, three regional nodes took 7.6 GB for 250 channels. The target was half.

A heap profile at a fifth of those channels showed 238 MB live in a process of 513 MB. 85% of the live heap was video in the distribution window, which keeps about 8 s of every rendition of every channel that the node replicates. The part log's buffers were under 1%. The rest was the collector's default headroom of 100%.

## Decision

The headroom follows the memory that a collection has to scan (`internal/system/gcpacing`). Video has no pointers, so a heap of video gets about 15%.

50 channels at full payload and 220 viewers, three regional nodes, data on tmpfs, on a shared 32-core machine. The runs alternated, and each passed with a p99 of 723 to 730 ms:

| Headroom | Memory of the tier, MB | Cores of the tier | Collector's share of one profile |
|---|--:|--:|--:|
| 100% (`GOGC=100`) | 1,530, 1,534, 1,522 | 1.27, 1.45, 1.25 | 0.9% |
| Adapted | 925, 924, 919 | 1.29, 1.29, 1.47 | 7.6%, of which 4.7% on idle threads |

That is 40% less memory, so the target is missed. We had guessed that collecting a heap without pointers is nearly free. It is not: the small objects that describe each part are marked six times as often. The totals are within the noise, but the profile's 7 points are the better estimate of the cost. `GOGC=100` in the environment trades the memory back.

With 500 channels at 4% of the payload, the heap is mostly pointers and the headroom stays at 94%. A fixed `GOGC=15` would multiply the collections there, where they already cost most.

Edges were first left at the default. One run showed 32% less memory there and 12% more CPU, and viewers per edge core matter more. They later got a headroom of at least 70%, and regional nodes a larger one ([edge-loop-groups.md](edge-loop-groups.md#changes)).

## Not built

| Option | Estimated gain | Why not |
|---|---|---|
| Evict rows at each entry, 6.7 s after their creation | 16% of the live heap | The start for new subscribers would have to be found five times as often |
| Keep 2 s of a rendition that has no subscriber, and read older parts from the part log | Over half of the live heap | A failover or a cold join would start a burst of direct disk reads, so a fault would add load |

The part log was 12% of the node's CPU on tmpfs. 5 points were system calls, 4 the replica's handling of flushed writes, and 1 the copy into the aligned buffer. Nothing there was changed.
