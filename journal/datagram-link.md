# The datagram link

## Problem

The TCP link had nine congestion detectors, five kinds of connection and 145 constants, and it could stop for good: after a 1.5 s cap on a
path that had grown from 16 to 68 ms, 4 of 4 runs never carried video again. The fault lay between our controller and the kernel's BBR, where
no simulation could see it. Under a cap with 3% loss, video got 5 to 27% of the cap. Replication and distribution each spent the whole rate.

The aim was one state machine without I/O that owns every byte of a link. [links.md](../docs/reference/links.md) describes the result.

## Why no library

| Candidate | Why not |
|---|---|
| quic-go | Its congestion control is Reno, which treats random loss as congestion, and cannot be replaced (its issues 776 and 3876; pull request 5680 was closed). |
| pion, kcp-go | Not evaluated beyond their scope: SCTP streams or a reliable byte stream, with their own windows and timers. |

None has priorities with shedding or runs in virtual time, and these are most of the code. Keys come from `crypto/tls`, and the cipher is `crypto/cipher`'s.

Calls and bulk were meant to stay on TCP. They moved too: bulk must spend only what the budget leaves, which a second controller in the kernel
cannot promise, and a partition then needs no new connection. The TLS connection stays open only because its end reports a dead process at once.

## Against TCP on separate machines

Commit `d3c1701` is the TCP link with its stall addressed: no restart of BBR on the control connection, probes despite late audio, and overflow
to the video connections while congested. The stall's reproduction was not run again on it. The datagram link was at `6ea48e9`, before most of the tuning below.

Virtual machines of 2 cores, MTU 1,500, 80 ms, 20 channels of three renditions (84 Mbit/s), six runs a cell. Delays are above the least seen, in ms.
The cap's queue was about 55 ms. Traffic passed a user-space tunnel.

| Fault | Worst audio: TCP | Datagrams | Video p99: TCP | Datagrams | Video Mbit/s: TCP | Datagrams |
|---|--:|--:|--:|--:|--:|--:|
| None | 213–262 | 95–107 | 5–13 | 94–103 | 84 | 84 |
| 3% loss | 96–412 | 195–290 | 233–300 | 195–203 | 84 | 84 |
| 150 ms more each way | 782–1,049 | 603–623 | 435–672 | 621–627 | 84 | 84 |
| 15 Mbit/s | 481–771 | 96–246 | 796–1,101 | 340–418 | 4.7–9.7 | 9.9–11.5 |
| 15 Mbit/s, 3% loss | 671–896 | 343–417 | 891–1,063 | 375–449 | 2.4–7.4 | 9.9–11.5 |
| Twice the audio, 1 or 5 senders | 661–1,723 | 845–1,440 | | | 0.3–0.5 | 0.4–1.0 |

The receiver used 0.06 to 0.09 cores with TCP and 0.08 to 0.13 with datagrams. On loopback, 5 Gbit/s over one link took 2.1 and 2.3 cores for both ends (one run each).

Datagrams ship. They lost in two places, which led to changes below: keyframes overflowed the tunnel without any fault, and the short queue kept audio
waiting for repairs. **Video got 66 to 77% of the cap there, not 75% in every run.** One rendition is 8% of that cap, and the cap may count the tunnel's
headers. These runs were not repeated after the changes.

## What was tried

Figures are from the packet simulation in `internal/network/transport/link`, over 3 to 60 seeds, unless stated. Where a row names several changes, they were measured together.

### The rate

| Design | Result | Kept |
|---|---|---|
| Drain to a fraction of the throughput, then grow ever faster from the start | The rate overshot by 60% in every cycle. 40 Mbit/s with 3% loss: 26 Mbit/s of video, about 50 stops of a rendition in 16 s. | No |
| Throughput over 400 ms, a steady phase before the acceleration, a pause after a loss burst | 32 to 33 Mbit/s. Over a shorter time, one part in flight looked like ten times the link's share. | Yes |
| Stay within 12% of the throughput while there is a queue | Steady audio p99 at twice the audio: 510 to 215 ms. | Yes |
| A drain that keeps following the throughput | It compounds once a round trip. A 16 ms link with lowest renditions kept 0.2 to 2.8 of its 10 Mbit/s beside a 250 ms link with higher ones. | No |
| Fix the share at the drain's start, and yield by urgency and time alone | 7.8 to 8.3 of 10, and about 9.3 after tuning. Without following the throughput during an overflow, audio took up to 3.7 s. | With that exception |
| Follow it for as long as recent loss is heavy | The loss lingers in the window while video is held, so the share fell to a third of the capacity. | Only until the queue shrinks |
| A fixed floor of 1.4 times the audio | In a cluster whose audio was 92% of the cap, the queue overflowed for 15 s, with gaps of 7.6 s. With a floor that falls with the queue, and the stricter adoption below: 0.9 s (one run). | No |
| Loss counts only above 8% | A queue of 55 ms never reaches a threshold, so real links ran at heavy loss. Loss beside a queue now counts, above twice the random loss. Above once that loss, a lossy cap had 8 to 28 stops in place of 0 to 7. | Both |
| Loss from the receiver's datagram count | Reordering looked like loss bursts, and shed video in some seeds. | No: declared losses |
| Send each repair twice on a path with room | 400 ms more round trip and 3% loss: video p99 1,100 to 690–900 ms, worst audio 1,520 to 1,090 ms. | Yes |
| Pause video only when acknowledgements stop | Behind a 3 s queue they keep coming, ever later: worst audio 2.3 to 4.8 s at a fivefold overload. Pausing while any datagram is 220 ms overdue gave 1.8 to 2.1 s, and 170 ms gave 1.3 to 1.8 s. It costs about 300 ms of video p99 on a path whose delay flaps by 400 ms. | No: 170 ms |
| Undo a drain that ends within 500 ms | On 22 machines, pauses made healthy links shed. Simulated: 58 to 84 Mbit/s and up to 100 stops without it; 84 and none with it. | Yes |

### A longer path or a queue

This took most of the time. One-way delay cannot tell them apart, and a link that takes a queue for its path is blind to it. It then pushes the queue
up, the other links' drains have no effect, and they adopt it too. Many small links under twice the audio ended with a full queue and audio delays of 3 to 6 s.

| Rule | What went wrong |
|---|---|
| The base delay drifts upwards by 2 ms a second | A queue that is never quite empty ratchets up. |
| Adopt the delay after a drain of 600 ms without effect | A link that more urgent ones displace sees exactly that. |
| Adopt only if the delay is flat over that time, with a growing tolerance | More urgent links hold it flat. 4 of 24 seeds still failed. |
| Every shedding link drains after 1.2 s of queue; adoption waits 2.4 s, and takes the lowest delay | Rare failures: 3 of 120 runs over 2 s. |
| Adopt a flat minimum | Three minima of a real queue agreed by chance. The maxima must now agree too. |
| Any variation or loss restarts the wait, and an adopted delay is dropped when it shrinks or the path overflows | No collapse in 200 runs, before the rule on shrinking was added. The worst delay was 1,748 ms, at the onset. |

A rule for when to believe the delay was always cheaper than a rule for what to do about it, but there are now three ways to adopt one. A common pause of
all links at multiples of cluster time might replace them. It was not tried, because senders at different distances would not pause at the bottleneck together.

### The cutoff

| Design | Result | Kept |
|---|---|---|
| Strict priority among admitted video | The marginal rendition waits for every drain. With only rank 0 ahead of the rest, up to 107 parts expired without any change of the cutoff. Shedding by the queue's age instead took video from 12.3 to 10.6 of 15 Mbit/s. | No: first in, first out within a band |
| Shed at once when the cutoff falls | Viewers lose video until the next keyframe. A grace of 2.8 s took such stops from 47 to 3 in six runs of five small links. | No |
| Warn earlier, at half the backlog | 2 stops against 3. | No |
| Measure the backlog against the whole rate | Under four times the audio, admitted video came 800 to 1,000 ms late in a cluster. Audio takes its part first. | No |
| Only lowest renditions for 4 s after a severe overload | `capped-region`: 400 to 440 audio-only viewer-seconds against 370 to 520, three runs each. A small gain, if any. | Yes |
| Probe with real renditions in place of padding | Not tried. A rendition resumes at its keyframe, seconds after the rate has risen, so the rate would run far ahead of any evidence. | |

### A bottleneck that counts packets

In the first run with 1.5 million viewers, saturated machines queued 3 to 6 s of packets in their tunnels. Links showed that as their minimum round trip, with no
queue and no limit. They also fell back to the smallest packets on loss, so two regional nodes went from 100,000 to 750,000 datagrams a second, and padded 50 to 90 MB/s.

`TestPacketBoundBottleneckWithADeepQueue` has 12 links and a 6 s queue. Before, the queue stayed full at 1,500 packets a second. It now stays at about 200 ms at 900.
These changes were measured together: a bound on a path's length, giving up a size only if smaller packets arrive, larger packets behind a queue, holding audio
behind 1.5 s, and no padding for optional video. Probing sizes on slower links alone took the healthy links from 14,000 to 3,900 datagrams a second.

## Wrong guesses

- **About 25 constants would do.** The rate, the budget and the allocator have 58, and the rest of the protocol about 28. The first version worked on every fault at the first run; each later one is
  for many small links, a shallow queue or a busy machine, none of which the first prototype had.
- **A pause is one late sample.** A busy machine runs in slices, so the delay rises in several steps and looks like a cap for 300 ms.
- **A probe for a larger packet is harmless.** It shared a `UDP_SEGMENT` call with the next datagram, and on an Ethernet MTU the kernel refused both. Loopback hides that.
- **Packets may be as large as the rate allows.** An unlimited link sent 59,000 bytes at once, which took 370 ms under the cap that followed.
- **`capped-region` failed because of the link.** Half of it did. The other half was edges that tried detours on fresh, unlimited links behind the same cap.
