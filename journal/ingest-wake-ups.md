# The cost of a host's wake-ups

## Problem

With streaming, the path from a host's socket to the replica took 31% of the regional tier at 4% payload and 15 fps, and
25% at full payload. The aim was to halve that, and the cost of the Go publisher. **It was missed: the gain is 16% at 15 fps, 11% at
full payload and 7% at 60 fps.** [ingest-cpu.md](ingest-cpu.md) has the earlier round.

The profile was flat, and nearly all of it was cache misses. A binary search over 300 pointers took 380 ns. A channel at 15 fps
woke its origin about 80 times a second, by count from the code: 46 reads, 14 writes, 10 ticks and 10 save notices, each in a goroutine of its own.

## Method

On this shared virtual machine, the CPU time of identical runs differs by 15%. Old and new therefore ran **at the same
time**, on the same four cores, in two network namespaces, under one `perf record -e cpu-clock` of 8 s. A figure is the
millicores of all stacks with a frame of `node/ingest`, or of the publisher and the synthetic host. It includes the kernel, and the
replica's work where a reader does that. It leaves out the scheduler and the collector. The cluster has three regional nodes of one thread and
one edge. Steal was 0 to 2%. Old is 62159e70, and new is that with the changes below.

| Load | Origins, old | New | Hosts, old | New | p50 and p99 in ms, old | New |
|---|---|---|---|---|---|---|
| 80 channels, 4% payload, 15 fps, 160 viewers | 224, 237, 202 | 188, 204, 164 | 212, 236, 190 | 179, 199, 151 | 335/420, 345/500, 325/410 | 335/415, 345/460, 325/400 |
| 36 channels, full payload, 30 fps, 80 viewers | 208, 207, 163 | 184, 194, 146 | 212, 249, 169 | 194, 229, 149 | 320/405 | 325/480 |
| 30 channels, one rendition, 60 fps, 60 viewers with uneven popularity | 182 | 169 | 166 | 154 | 285/340 | 280/335 |

Two clusters nearly fill four cores, so those delays are noisy. In the second and third run at full payload, both
versions had gaps and origin starts (42 and 17 gaps for the old, 115 and 16 for the new), and their delays are left out. Alone, at 100 channels and 15 fps, the old version had
330/415 and 330/410 ms, and that with the first two changes 320/405 twice. The mean cut delay went from 84.8 to 82.3 ms at 15 fps, from 93.2 to 95.2 at 24 fps and from 87.5 to 86.0 at 60 fps.

## Changes

The gains are at 15 fps, from one pair of runs each.

| Change | Its gain |
|---|---|
| A host's periodic pings wait up to 80 ms for a write with video, and one audio frame before a cut is urgent, where 1.7 were | 46 to about 39 segments a second from a host, and 8% fewer data segments in the whole cluster |
| A reader handles all that has arrived under one lock and with one time. It also takes the save notices and the tick, and writes the replies itself, so a steady channel's worker and flush timer sleep. The chunks of one read go to the replica in one call | With the row above, 8% of the origins, before the correction of the tick below |
| The cutter keeps held frames in an array by number, and saved ranges without pointers. It recycles frames and audio data, builds a chunk with room for its header, and caches the channel's record | Most of the remaining 8%; not measured alone. `mallocgc` in this path fell from 21 to 12 millicores |
| The search for a forced cut visits each pending frame once | None that shows: `planCut` took 5.3 and 6.2 millicores, and 6.2 and 4.5 at 60 fps. I expected 4%, but the misses moved to the next reader of those frames |
| A paced writer's frames are sent without the timer of 1 ms, and the load generator's hosts wake only for frames that their publisher sends at once | 16% of the hosts. The data segments stayed the same: 11,091 and 11,029 a second |

**Who owns what.** The reader allocates a frame's data, and the cutter recycles it once the frame is encoded. Only the
first `Encode` of a chunk or of one of its copies uses the room before its payload.

**The cost.** An acknowledgement waits for the host's next write, at most 67 ms at 15 fps, where it waited 25 ms. If a steady host
stops, its first tick and its notices come up to 200 ms late. A show with an unsaved event, a `Finish` or a request for credit is left to its worker, as before.

## Tried and not kept

- **Reading all hosts in rounds of 4 ms**, with an epoll instance outside Go's poller, and no read that ends in `EAGAIN`. It is commit eb93a530.
  I expected the largest gain here. With 200 origins on four threads, two alternating runs each, ingest and the scheduler
  together fell from 0.79 to 0.72 of the tier's other work, which is 4% of the tier. With 300 origins on one thread the tier took 1.20 and 1.19 cores
  against 1.23 and 1.20, and the p50 delay was 595 and 540 ms against 530 and 450. A busy process already reads in batches, and its scheduler takes 5%.
  That does not pay for 2 ms of delay and a second implementation of `net.Conn`.
- **The tick after a batch.** It streamed the batch's audio just before the video arrived, in a message of its own. The tick now comes first.

## Considered

| Idea | Why not |
|---|---|
| Small video frames on the control lane | It would save 16 of 39 segments, but only at reduced payload, and audio would wait for lost video |
| The edge's own TLS record layer | `crypto/tls`, `bufio` and Go's poller take about 12% of the path beside decryption and system calls. I estimate that half of that could go, which is under 2% of a node |
| Pongs only with acknowledgements | 4 of 52 segments. It changes the protocol and the timing that the video window is tuned to |
| One buffer for a frame's chunk and its part | A part gives its frames other headers, and both must be contiguous. Copying is 4% of the path at full payload |
| Writes of over 8 KB on the video lane | A drain cannot withdraw them, so audio would suffer when an uplink collapses |

## What stands in the way

Of the 164 millicores in the last run at 15 fps:

| Work | Millicores |
|---|--:|
| System calls, of which 14 deliver packets over loopback | 35 |
| TLS and the layers above the socket | 25 |
| The replica's handling of chunks and parts | 19 |
| Decoding, the cutter, the tick and notices, with no function above 4 | 85 |

Each video frame needs one segment on each lane, because audio must not wait for video and a chunk must not wait for the next frame.
At 15 fps that is 30 of a channel's 52 segments a second. Each costs a write, a read and a TCP acknowledgement, and the emulator repeats all
three, for another 100 millicores. Each read finds the channel's state in no cache. Half the cost therefore needs fewer instants, and so more delay.
