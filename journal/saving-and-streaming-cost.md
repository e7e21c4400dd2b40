# The cost of saving and streaming

## Problem

A regional node should carry twice as many streamed channels. On `site-load.yaml` at `ee31b8a6`, the part log's writers were 14% of its profile, the streaming machine about 10%, and the collector, the sweeper and `malloc` about 20%. The tier held 4.5 GB. The aim was half of each. **It is missed:** the changes below add up to about 15% of a node's CPU time at a third of that load, and memory is unchanged.

## Method

CPU time on the shared machine varied by 20% between runs. So each run had two regions with the same hosts, viewers and round trips, of which one ran the change, and the next run swapped them. A figure is the changed node's CPU time over the other's in 10 s, with two threads each and all processes on 4 cores of an AMD EPYC virtual machine. **Full** is `site-load.yaml` with 75 to 110 channels, and **small** is `regional-channels.yaml` with 150 to 240. A node took about 0.5 cores. Data was on tmpfs unless stated.

Two copies of one binary gave 0.970 and 1.035, so the two regions differ by up to 3% and only the mean of a pair counts. Most changes have one pair, so take each gain as ±2 points. A change that saves wake-ups gains less on a busier node. The sum was not measured in one run.

Our first comparisons of two binaries showed no gain at all: 0.986 and 0.999 for the reused files (1.014 and 0.997 on ext4), and 0.976, 1.019, 1.009 and 1.020 for the streaming machine. The unchanged node had shared its binary with the third region's, which was worth 2 to 3%, probably through the processor's cache. With a file for each node, the gains appeared.

## Changes

| Change | Load | Ratios | Gain | Cost |
|---|---|---|--:|---|
| Huge pages for the heap | Full; small | 0.952, 0.948; 0.936, 0.950 | 5% | 4 GiB of address space, and about 10 MB |
| Huge pages for the program | Full; small | 0.990, 0.973; 0.973, 1.012, 0.978, 0.983, 0.957, 1.013 | 1.5% | About 20 MB of shared pages in the resident size of each process of the binary |
| The chunk log overwrites its expired files, and writes no tables | Full | 0.963, 0.985 | 2.5% | Up to three more files of 2 s |
| Chunk commits 4 ms apart in place of 2 | Small; small on ext4, reversed | 0.967, 0.989; 1.016, 1.040 | 2.5% | 1 ms of delay, by calculation |
| Index commits 10 ms apart in place of 5 | Small on ext4 | 0.936, 0.983 | 4% | An entry is saved after 52 to 54 ms in place of 48 to 50, and its video after about 60 as before. Viewers' p50 is the same within 10 ms |
| The streaming machine holds chunks, entries and notices by value, and a follower sends no notice that the origin's hub does not need | Small | 0.951, 0.978 | 3.5% | A chunk at the start of a demand can wait for its part if the lease is delayed |
| The writer hashes chunks, the queue has its own mutex and reuses its slots | | Not measured alone | | |

**Huge pages** had been [tried twice](edge-cost.md), by collapsing the heap after it had grown, with no clear gain at full payload. The advice now precedes the first touch: the process allocates 4 GiB without clearing them, advises the range and frees it. Go never unmaps it, and allocates from the lowest address.

**Reused files.** On tmpfs, 80% of `pwrite` was the allocation of pages. `BenchmarkChunkCommit` writes 160 KB a commit, three runs each:

| File system | CPU µs a commit, new files | Reused | µs to write and flush, new files | Reused |
|---|---|---|---|---|
| tmpfs | 312, 353, 384 | 263, 298, 327 | 123, 135, 145 | 72, 84, 93 |
| ext4 without a journal | 555, 603, 710 | 597, 656, 760 | 563, 579, 720 | 565, 679, 765 |
| ext4 with a journal, on a loop device | 562, 575, 641 | 616, 643, 706 | 1,077, 1,266, 1,670 | 811, 822, 1,018 |

**So the process saves CPU time only on tmpfs, and takes 8 to 10% more for a commit on ext4.** With a journal, a flush is a third shorter, and these figures omit the CPU time of the thread that commits the journal. Most disks have one, and a viewer waits for that flush, so the change stays.

**The streaming machine.** `BenchmarkPart` in `internal/storage/streaming` takes one part of two tracks through an origin and a follower, with 4,000 channels: 42.9, 27.1 and 35.5 µs before, against 30.0, 21.7 and 28.6, alternating. Allocations fell from 73 to 35, including the benchmark's own.

## Not kept

| Attempt | Result |
|---|---|
| More headroom for the collector: 12 times the scanned memory in place of 5, up to 200% | 0.977, 0.971 for 40 to 50% more memory (full), and 0.974, 0.994 for 37% (small). That is over 10 GB for a core. `GOGC=45` gave 0.976, 0.956 for 11% more |
| Profile-guided optimization | 1.020, 1.032 (full) and 1.007, 1.021 (small). We expected a gain of 2 to 7% |
| `O_DSYNC` in place of `fdatasync`, one system call a commit | 0.982, 1.022 on ext4 |
| Commits of all logs on a common grid of 4, 8 and 16 ms | 0.981, 0.988, no better than 4 ms for chunks alone |
| Media commits 15 or 20 ms apart | With 20 ms and the index at 10: 0.931, 0.964 on ext4, about 1 point beyond the index alone. With 15 ms, video is saved 6 ms later |

## A frame's bytes

For a streamed frame, from the origin's chunk or the follower's link message to the disk, at `ee31b8a6`. Links send it once to each follower, since its part follows as a reference.

| | Origin | Follower | Least |
|---|--:|--:|--:|
| Allocated | 3: the frame, the chunk and the part | 2: the chunk and the part | 1 |
| Copied in the process | 5: those, and two commit buffers | 4: those, and two commit buffers | 1, aligned for direct I/O |
| Hashed | 3: the chunk, the part, and the part in the hub | 3: the same | 1 |
| Written | 2 | 2 | 1 |

These counts stand, apart from one allocation and copy of the origin's that the cutter has since lost.

## What stands in the way

- **The second write** is now about 2% of a node, by the profile, with its hash and its copy. Removing it needs parts that refer to the chunk log, which is a new format for retention, compaction, scrub and repair.
- **The hub's hash** is 1%. It is a follower's only check that a whole part has the bytes that the origin hashed, so it stays.
- **The disk's requests.** On 18 separate machines, before these changes, `fdatasync` took 4.2% and `pwrite` 3.1%. Fewer commits cost delay.
- **Memory is the window.** With 100 channels, 443 MB of a live heap of 500 MB are video payloads, which is 8.3 s of every rendition. Any listed part must be fetchable, so half needs replicas and relays that read old parts from the part log, [which adds load in a fault](regional-memory.md#not-built). The collector, its sweeper and assists take about 5% at that size, and less only with more memory.
- **The scheduler** takes 8 to 12% at half a core, in wake-ups for sockets and between goroutines. The monitor thread, which the logs' system calls wake, is 1.5 to 6%.
