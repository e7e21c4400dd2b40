# Rate control on links between sites

This entry describes the TCP link, which [the datagram link](datagram-link.md) replaced. Its last commit is `d3c1701`, whose
`docs/links.md` has the figures that the text below refers to.

## Problem

Audio has to stay under 2 s on a link that is suddenly capped to twice the audio bitrate, a 20-fold overload, and a link
that only becomes longer or lossy must keep its video. Earlier experiments showed that separate connections and deadline
shedding are not enough, and that the kernel's delivery rate and retransmission counts are poor signals. The controller
also has to work through the emulator's TCP proxy, where the kernel sees only loopback.

All figures come from `BenchmarkDegradedLink` (20 channels, 50 Mbit/s, 80 ms round trip unless stated), in the emulator's
proxy mode or its packet mode. The development figures are single runs, many on a machine with other load.

The sections up to [the second design](#second-design-limit-a-link-only-when-it-delivers-less-than-it-is-offered) describe the first one, and their figures are its own.

## What was tried, in order

| Design | Result | Kept |
|---|---|---|
| Pings in line with audio on the control connection | 3% loss with no cap was taken for congestion: 3.6 of 50 Mbit/s of video (proxy). Nearly every ping waits behind some retransmission. | No |
| A copy of each ping on a sparse connection of its own | 50 of 50 Mbit/s in both modes. | Yes |
| React only to pongs | In packet mode the queue drops the pings too. Worst audio delay with audio alone: 1,562 ms; with loss 3,784 ms; with 10 senders 3,428 ms, and parts were lost. | No |
| Ask the kernel when pongs are late, and reset the video connections | 568, 1,726 and 1,329 ms, and nothing lost. The ping connection came in the same step. | Yes |
| Any retransmission timeout counts as that collapse | On real machines at 70% CPU, all links of a node fell to the minimum at once. The likely cause is that a stalled peer times out too. | No: selective acknowledgements are now required |
| Pace video at exactly the rate that the relay is told | The queue never drains after a burst: median video delay 529 ms. Pacing 15% faster gave 51 ms. | No |
| Time a whole probe | Under loss every probe contains a retransmission, and video stayed at 0.9 of 15 Mbit/s. Timing the prefix before the first loss gave 7.4 (proxy). | No |
| Base delay = minimum of 3 s | A cap at 95% of the demand was never detected. The full queue became the base: median audio delay 190 ms, against 22 ms with a base that only drifts. On a site with a full backhaul, 19% of viewing was out of budget, against 6.6%. | No |
| Adopt a delay that outlasts one decrease | With two senders, one takes what the other yields, and both adopt the queue. | No: the decrease must be deep, and is undone if the delay never fell |
| Probe size proportional to the rate | Shares never converge, so some channels had no video while others had the top rendition. Weighting by audio rate took that site from 6.6% to 2.1% out of budget, together with smaller changes. | No |

## Wrong guesses

- **A probe can wait for the current message.** Twice. First the writer started the next message before it looked for a due
  probe, so a busy link never recovered. Then a link that fell to 8 kbit/s in the middle of a 50 kB part needed a minute to
  finish it. That one looked like a tuning problem for a long time, because it hit about one run in five.
- **A burst measures the path.** With real BBR it measures the socket's own pacing rate. A probe that is slow but builds no
  queue is now made longer than a round trip, and BBR's start-up phase is restarted before it.
- **Lag means a shortage of capacity.** Under loss it stands at about 1.25 round trips, and slow start on a 300 ms path
  holds it near a second for 2 s. Only lag that keeps growing beside a queue is a quick signal.

## No allocator

The first design had one allocator per pair of sites. It would need an election and a fallback, and it would still not see a
cap that several pairs share, such as a region's. Starting all probes at the same instants of cluster time makes each link
measure its share instead, with no messages. An allocator was not built, so there is no comparison. The cost shows with 10
senders: they overshoot together more often than one sender does, and the 99th percentile of audio delay is about twice as high.

## Each mechanism's own gain

Packet mode, three runs each, with one mechanism switched off by `DISABLE=NAME`.

| Switched off | Fault | Without it | With it |
|---|---|---|---|
| `link_rate_control` | twice the audio | worst audio 5.7–6.9 s, 427–485 parts lost | 0.6–0.9 s, none lost |
| `link_rate_control` | 15 Mbit/s | worst audio 2.9–5.5 s, no video in time | 0.6 s, 9–11 Mbit/s |
| `link_backlog_reset` | twice the audio | worst audio 4.5–6.5 s, 28–150 parts lost | 0.6–0.9 s |
| `link_backlog_reset` | 15 Mbit/s | worst audio 629–939 ms | 557–597 ms |
| `link_audio_duplication` | 3% loss, 200 ms round trip | audio median 207–216 ms, p99 492–561 ms | 107–135 ms, 305–471 ms |
| `link_audio_duplication` | 3% loss, 80 ms | audio p99 151–247 ms | 133–187 ms |
| `link_video_pool` | 3% loss, 200 ms | video median 453–585 ms, p99 857–1,323 ms | 306–308 ms, 645–745 ms |
| `link_video_pool` | 3% loss, 80 ms | video p99 367–402 ms | 334–375 ms: no clear gain |

Resetting the video connections matters as much as the rate itself when the cap is severe, and little otherwise.

## Telling a cap from a longer, lossy path

Both start with a step in delay and video that falls behind. Waiting out a retransmission before reacting stopped the wrong
decreases, and made a real cap take 2 s to detect in a cluster whose both directions were queued, with audio gaps of 2.5 s.
The difference that works is that video trickles through a cap, and stops entirely behind a lost packet. With that test the
same run's longest gap was 854 ms (proxy mode). Wrong decreases still happen in some runs, and are undone in about a second.

Asking the kernel for heavy loss on every tick, instead of after a late ping, took the worst audio delay at a 15 Mbit/s cap
from 727 to 549 ms, and from 898 to 298 ms with 10 senders (one run each; later runs of the latter gave 546 to 867 ms). It did
nothing at twice the audio rate, where the audio connection's own retransmission timeout dominates.

## Second design: limit a link only when it delivers less than it is offered

### What was wrong with the first

| Evidence | Cause |
|---|---|
| `power-loss` on 18 machines: 27% of viewing out of budget, with no cap. A trace of every pong showed links going from 160 Mbit/s to 8 kbit/s. | One regional machine was at 81% CPU before the first fault and dropped packets in bursts. Any burst of loss counted as a collapse, and a collapse set the minimum rate. The machine was too small, and the reaction made it far worse. |
| The same trace, and `healthy` in packet mode: video p99 up to 254 ms on a clean 80 ms path, 913 ms at 300 ms. | BBR's PROBE_RTT phase, every 10 s. |
| A control queue that did not drain at 6,500 messages a second on a busy machine. | With `TCP_NOTSENT_LOWAT` at 16 KiB and pacing, the writer waited for the scheduler after every few packets. Inferred from the trace, not isolated. |
| `flapping-link`: bitrate share 0.78. | Mostly not false congestion, as had been assumed: the traced link was never limited. On a 415 ms path, a busy connection nearly always waits for a packet that was lost twice, so video came 1.2 s late. |
| A step to twice the audio rate: silences of 2.1 to 2.5 s. | The link alone lost 1.2 s. Peers looked dead meanwhile, relays changed their source, and the same backlog crossed the cap two or three times: one link carried 262 kB/s of audio in place of 40. |
| Pongs stopped for 2.7 s under a cap. | The control writer made the pings, and it was blocked. |

### The rule now

A queue, a loss or a pause is never enough. The path must deliver less than the link offers, and the rate then follows what
was delivered. Two sources can show that. The kernel's packet counts see data behind a hole and need no packet of their own to
pass a full queue. Pongs are the only source through a proxy. The trial decrease, the step detector and the adoption of a
longer path are gone. The set of conditions is no smaller: each kind of bottleneck needed its own quick sign
(`docs/links.md` at that commit).

Reactions that lose nothing (pausing video, pacing audio) act on suspicion. Those that lose something (a rate, a reset) need evidence.

### Each change's own gain

Single runs unless stated, in the order in which they were made. "Step" is 40 channels on six regions, with one region capped in
one step to twice its audio rate, in packet mode. "Flapping" and "degradation" are the scenarios with 400 or 500 channels.

| Change | Workload | Before | After |
|---|---|---|---|
| New detection, and one connection for each 40 kB in flight under loss | Flapping | Bitrate share 0.78 | 0.89, with 0.95 or more in most seconds of the second to fourth lossy period |
| Pause on overdue acknowledgements, kernel's arrivals as signs of life, common probe slots | Step | Longest gap 2.1 s; not passed | 2.4 s in one run, and 1.1 s once pings no longer waited for the control writer |
| Pacing audio at 1.7 times its rate after an overflow | `audio-only-shared-far`, five runs each | Worst audio 1,068–2,032 ms | 1,037–1,201 ms |
| Restarting BBR every 5 s | `healthy` | Video p99 253–285 ms | 46–53 ms |
| Audio spills to the pool | `delay`, two runs each | Worst audio 1,003–1,067 ms | 358–359 ms |
| | `loss-delay`, four runs each | 385–407 ms, but 1,380 and 1,776 ms in earlier runs | 614–985 ms |
| A gradual ramp with a full queue is congestion | `cap-95%-shared`, packet mode | Worst audio 1,053–1,207 ms | 208–506 ms |
| Backlog of the whole pool; a steep ramp; a smaller pool on shorter paths | Degradation, at the first cap | Longest gap 3.9 s, 1,372 violations | 1.1 s, 11 violations |
| Sending by rank, one key for each stream; the pacer's own queue is no backlog | Degradation, under 4 times the audio | 170–350 of 840 viewers audio-only | 0–40 |
| Video yields until audio has caught up | Degradation, full payload | Longest gap 2.8 s | 1.2 s |
| Large receive window, repeating stalled audio, lasting heavy loss is congestion | Flapping on separate machines | 960 violations, longest gap 3.9 s | None, 1.1 s |
| A node tells its peers that one link into it is limited | Step | One of three runs failed with 2.5 s, when a relay moved video to an idle link behind the same cap | Four of four pass, 0.7–0.9 s |

### What failed

- **Mean lag over the pool as the sign of a cap.** Among 30 connections under loss the mean drifts like a trickle, and under a cap
  it rises too slowly, because video takes what audio loses. Each connection is now judged by itself.
- **A large pool is dangerous.** Where connections share a bottleneck equally, 200 video connections leave audio a turn every
  400 ms, and delay the pings that would show it. That is why the pool shrinks with the round trip.
- **Choosing the connection with the fewest bytes in flight.** It fills new connections that are in slow start: video p99 1,390 ms on a
  clean 300 ms path. The measure is now the use of TCP's window.
- **Counting what a timeout marks as lost.** A step in delay times out every connection, and 46 of them looked like heavy loss.
- **`SO_RCVLOWAT` at the TCP level** is `TCP_USER_TIMEOUT`. Set to 1 ms, it closed every connection at its first timeout, and cost one run on separate machines.
- **A window minimum as the base delay, alone.** After a slow onset the full queue was the base, and probes measured five times the capacity.
- **Assuming that video needs 8 times the audio.** With reduced payload it needs about as much as the audio, so links never left congestion.
- **Reporting a precaution as congestion.** A healthy link that was limited because of its neighbor blocked takeovers and standbys for over a second.
- **Forcing BBR to forget its minimum round trip.** A restart takes the socket's minimum of the last 300 s, so only a new connection has the right one.

### Still no allocator

With 10 senders behind 15 Mbit/s, synchronized probes give 8.2 to 8.6 Mbit/s of video, against 8.9 to 9.9 with one sender, and the worst audio
is at most 641 ms. At twice the audio rate it is at most 1.1 s. The worst case is the onset, before an allocator could have measured anything.
More than 10 senders were not measured.

### The scenarios' threshold for other regions

It was an absolute p99 of 770 ms, which larger runs exceed before any fault. It is now what the requirement says: a rise of at most 50 ms over the
time before the first fault, which itself must be under 850 ms. The Go viewer's p99 moves between 720 and 770 ms with no fault, because its pacer ignores
an excess of 50 ms, so rises of 45 to 48 ms say little. The results at that commit give both figures.

`regional-degradation` misses it for a reason outside the links. With one cohort for each pair of host and viewer region, only Dallas to Dallas
rose, by 145 and 180 ms in two runs. `livedge explain` showed the save at 159 ms instead of 53, and the link to the region at 61 ms instead of 16.
The first is the distance to the next region. The second was not explained.

### Not tried

Datagrams for audio. They would remove retransmission timeouts and stale windows, but need a second open port, their own
encryption and repair, and the proxy mode cannot carry them. Copies beside TCP would also double the audio at the one moment
when the cap is twice the audio. Forward error correction across the pool was not tried either.

In the simulation of `internal/network/transport/congestion`, with one video connection and no pool, 7 of 300 seeds take one of four
periods of delay and 3% loss for congestion.

## An edge whose own regional site is capped

In the audit's `lossy-links` fault, such an edge kept its relay for about 2.1 s: 1 s until a probe, 400 ms of lag, and round trips. If the link has a queue, it
now probes after 450 ms without an entry, and needs 100 ms of lag. A simulation test shows the earlier switch. The gain on a cluster is not established:
on an overloaded machine, 6 of 96 injections broke P4 with the change, and 8 of 64 without. The scenarios have no valid run with it.
