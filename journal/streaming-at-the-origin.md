# Streaming frames from the origin, and saving them first

## Problem

A frame waited up to 200 ms for its part, and the part then for two save marks. The earlier prefixes of open parts carried only video, waited for 16 KiB and the next frame, and never reached a viewer.

## Decisions

**A chunk only accelerates a part.** The cutter streams a frame only if it continues the latest entry under a saved offset, so any later origin gives it the same position. Everything else falls back to the part. One cursor for each track either advances by a frame or jumps to the start of a part, which makes a part's streamed frames its first ones. A cut needs only headers, so the last frame of most parts is named before its data arrives: the cursor therefore also walks named frames.

**Saving needs no agreement.** The design review expected chunk records in the replicated log, elections that keep them, and six to nine hours.

| Option | Why not, or why |
|---|---|
| Chunks as Paxos slots | Four to six times the slots, and every window that counts parts changes |
| A new origin reads the followers' tails in its election | Adds megabytes and a round trip to each failover, although a live host resends those frames anyway |
| The origin flushes, then sends, as for parts | One message less, but two flushes in series. An entry without its audio would also wait for the flush of video |
| **Both flush at once and tell each other. A replica offers what no saved part has after 2 s** | Chosen. Replication is unchanged, and restored frames use backlog records, which the export already merges by identity |

Restored frames get a session state of their own in the cutter. Passing them in as the host's would have compared keyframes that have in-band parameter sets with the host's sizes, and refused the host.

**Leases instead of a version handshake.** An origin sends chunks only to a replica that has asked for them or answered. That one message keeps old nodes working, and unwatched channels and renditions cost nothing. Demand was first read once an entry and applied at the next, which delayed a viewer's first chunk by up to 400 ms. It now applies at once.

## Measurements

Three regional nodes, three edges and the load generator shared three cores of a 32-core AMD EPYC virtual machine that had other load. Full payload, data on tmpfs.

Mean age of video chunks with 10 channels whose keyframes are eight times a frame, one run each. The floor is the encoder's 100 ms and half of each round trip.

| At | Host's round trip 30 ms | Floor | 120 ms | Floor |
|---|--:|--:|--:|--:|
| The origin | 118.2 ms | 115 | 164.0 | 160 |
| A follower 31 ms away | 136.3 | 130.5 | 182.3 | 175.5 |
| A follower 91 ms away | 166.3 | 160.5 | 212.4 | 205.5 |

The publisher gathers frames for 1 ms, and a link lets messages share a datagram for up to 4 ms. The publisher's video window held back no keyframe here, which had been the guess. No wait was worth removing.

`regional-capacity.yaml` with 30 channels and 90 push viewers, so nearly every channel is watched. One build, with streaming disabled by an edit for the first row, three alternating runs:

| | Regional cores, three nodes | Millicores a channel, median | Delay p50 | p99 |
|---|--:|--:|--:|--:|
| Whole parts | 0.53, 0.69, 0.63 | 21 | 525 to 540 ms | 570 to 680 ms |
| `immediate` | 0.67, 0.66, 0.70 | 22 | 275 to 280 ms | 490 to 495 ms |
| `saved` | 0.70, 0.72, 0.83 | 24 | 335 to 345 ms | 535 ms |

The spread between runs is as large as the differences. The runs last 16 s, so their p99 is probably that of joining viewers.

## What failed

**The chunk log starved entries on a slow disk.** In `slow-disks.yaml` at half its channels, audio was silent for up to 2.9 s, and origins moved 15 times. The first guess was that chunks took the throughput, so they were made to yield at 100 ms of delay in any log. Two runs then had 29% and 68% of viewing out of budget, against 4.6% without streaming. The metrics showed that chunks had stopped within a second, while one node's media commits stayed 290 ms long for 6 s. The media log measures a flush's overhead with one minimal commit, and that had waited behind the last chunk commit. A probe that shares the disk with a chunk commit is now repeated: 4.8% and 5.4% in two runs of the shortened scenario, against 4.8% without streaming, with no origin moved. Streaming viewers still stall once when the fault starts, for about 0.3 s.

**Overload.** `regional-overload.yaml` passed with streaming, at 4.8% of viewing out of budget. Its limit is one that a node cannot see, so streaming stopped in the same second in which shedding began. In `recovery-pause.yaml`, whose nodes know their cores, two nodes streamed only 10 to 30% of their channels and shed nothing before the fault. That run failed with 2.6% out of budget 10 s after the pause, against a limit of 1%, and one without streaming passed. Resuming streaming only after the backlog was tried in one run, on a noisier machine: it failed too, with 2.9 s of silence, and was not kept.

**Planted bugs.** Of 11, the first schedules missed two. One edit had no effect, because an overdue chunk is written again after 5 s. The other, streaming before the offset is saved, moves a frame only if the next origin chooses another offset under the same discontinuity sequence, which took 354 seeds of a schedule made for it. The test now checks the rule itself at each chunk.

**A partly resent part** was never saved: [bugs/loss-partly-resent-part.md](bugs/loss-partly-resent-part.md).

## Left

- A gap in the audio, such as a slow device clock causes every few minutes, sends the rest of that part whole.
- A follower with a slow disk releases no chunk, although the other two replicas may have flushed it.
- When a node gives up chunks for lack of CPU time, its viewers get no warning and can stall once.
