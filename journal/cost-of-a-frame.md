# The cost of a frame in distribution, the edge and the generator

## Problem

Streaming made distribution 14% of the regional tier at reduced payload, and 29% of the node that relays most channels. The aims were half its cost on every tier, 30% more viewers per edge core than `5237dcef`, and a cheaper generator.

All runs are on four cores of a busy 32-vCPU AMD EPYC virtual machine, for 27 s, with `perf` for 8 s. "Reduced" is `regional-channels.yaml` at 0.15 of its size: 150 channels at 15 fps. "Full" is `site-load.yaml` with one edge, 32 channels and 600 viewers. "60 fps" is the first with 80 channels and one rendition.

CPU time varies by 10% between runs there, so most figures are shares of a profile. An edge's are divided by its `sendto` calls, which nothing here changes. Small changes were measured in **pairs**: two clusters of 0.6 times the full load at once on the same cores, which agree within about 2%.

The profiles are flat. An event costs a hub about 4.6 µs, nearly all of it in the first access to each object, since a channel's memory leaves the caches between two frames. So we counted objects and visits, and not instructions.

## Result

The later figures include other work of the same day, above all huge pages.

| One run each | `ee31b8a6` | `c507898c` | Change |
|---|--:|--:|--:|
| Distribution on the regional nodes, millicores: reduced | 159 | 97 | −39% |
| 60 fps | 199 | 97 | −51% |
| Full, the later run with 11% steal | 57 | 43 | −25% |
| The edge's hub and its sink, relative to its writes: reduced | 3.6 | 2.5 | −31% |
| 60 fps | 1.84 | 1.22 | −34% |
| Full | 0.37 | 0.29 | −21% |

| Full | `5237dcef` | `c507898c` |
|---|---|---|
| Viewers per edge core, alternating | 1,234, 1,135\*, 1,227 | 1,263, 1,329, 1,220\* |
| The same in pairs | 1,077, 1,042 | 1,114, 1,071 |
| Generators' cores with the hosts, alternating | 0.89, 1.00\*, 0.90 | 0.80, 0.79, 0.88\* |
| The same in pairs | 0.617, 0.634 | 0.575, 0.592 |

\* 9% steal.

**The edge gains 3 to 8%, and misses its target.** The generator gains 7% in pairs, with the day's changes to its hosts, although it now also keeps each viewer's recent events, which is 3 to 4% of a viewer. No run had a violation, and the delays were equal. The fixes for slow viewers, proxies and connection limits cost nothing that a pair shows: 1,081 and 1,080 at `5237dcef`, and 1,066 and 1,081 at `ee31b8a6`.

## Kept

| Change | Its own gain |
|---|---|
| **The replica's hub calls its node's relay**, and both share chunks and decoded records. **Chunk logs hold values**, one cache line each | Together 13.7 to 10.4% of the regional tier. The scans had been 3 points, and are about 1 |
| **A replica's stream without a subscriber is dormant**, and only lists its events | 11.5 to 9.6% of the tier, where two of three regions have few viewers |
| A chunk on the edge loads neither the newest slot nor earlier chunks | `PutChunk` from 12.6 to 7.8% of an edge, reduced |
| A write without a sample leaves the adaptation controller alone | That check from 2.1 to 0.2%, full. The next sample pays for a part of it |
| A connection has its HTTP/1 and TLS state in one allocation | Framing records from 2.2 to 0.6%, full |
| Rows have their first slots inline, and a publish skips decided slots | Not separated |
| Generator: huge pages, `recvfrom` and `sendto`, inline frame sets, shared event memory | 0.90 and 0.86 to 0.82 and 0.76 cores. Huge pages alone gave 11% in an earlier trial, so the rest is not measurable |

The loopback hop had also run the relay's work for all local channels on one goroutine. That work now runs on the replica's dispatchers. A hub has no lock of its own on the media path: each stream has one, and the streams share a read lock for the name and each peer's outbox.

Dormancy has a price. The first subscriber replays up to 8.5 s of events, in 76 µs with warm caches (`BenchmarkEndDormancy`). At the limit of 2,000 route changes a second that is 0.15 cores. A late relay takes notices from all replicas, so the gain vanished in a run that filled the cores. Payloads are still hashed on arrival, since a full window would add about 0.4 ms to the replay.

The direct call made `TestChunkLengthTradesDelayForMessages` fail in 6 of 80 runs under the race detector. The end of a part now often overtakes the last chunk's notice, and a site's owner then forwarded the saved start of a group alone. It now waits for the notice, as its own viewers do, and all 80 runs have exactly two messages a part.

## Not kept

Pairs, two runs each, in viewers per edge core against the same build without the change.

| Option | Gain | Remark |
|---|--:|---|
| No `TCP_INFO` on a steady path for 1 s, with a window of 400 KiB | 2.2, 2.4% | The upper bound of any cheaper sampling. It would put a second of video before the audio of a path that collapses. The profile had promised 5% |
| `PREFETCHT0` for the next four connections: their response, controller and cipher | 0, 3.2% | The profile had promised 9%. It needs assembly and `unsafe` |
| Records of 16 KiB | 0.9, 2.1% | A player would take a collapsed path for a dead edge |
| Wake-ups twice as far apart | −1.4, −0.9% | |
| Profile-guided optimization | 1.9, 1.6% | −1% at reduced payload, nothing on regional nodes, 0 to 3% on generators. A build takes 45 s |

**Audio and video in one message** would halve the 62 messages a second, and was not built. They travel in different classes, so either audio would be shed with video, or video would precede other channels' audio. We also expect little: the second message of an instant finds its stream in the cache.

**A wrong guess:** that entries cause writes of their own at 15 fps, where frames are further apart than the 40 ms that an entry waits. The edges made about 5,560 writes a second, and the frames and LL-HLS responses need about 5,250.

## What stands in the way

| Share of an edge, full | % |
|---|--:|
| `sendto`, half of it the loopback receiver | 32 |
| TLS records, of which AES-GCM is 17 | 20 |
| Receiving channels: the hub, packaging and playlists 9, links 6 | 15 |
| Producing responses, of which `TCP_INFO` and adaptation are 5 | 15 |
| Handshakes 3.5, reading requests 3, scheduler 2, collector 1, others | 18 |

30% more viewers need 23 points less. The first two rows are the floor server's work, so that is half of everything else. The four options above that gain anything add up to about 7%, and two of them harm viewers on collapsing paths. What remains is a 512-bit cipher, at about 10% ([edge-cost.md](edge-cost.md#the-price-of-shipping-no-cipher-of-our-own)), and two frames a write, which is no longer single frames.

A generated viewer over TLS still costs about 1.8 times its share of an edge. The kernel has 26% of that, of which 10 points send the acknowledgement and let the edge's socket process it. Decryption has 11%, the checker 8%, the scheduler 7.5% and hashes 2.5%. The rest is over 40 functions of at most 1.5% each, between Go's poller and the playout buffer.
