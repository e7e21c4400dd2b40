# Rate control on links between sites

## Problem

Audio has to stay under 2 s on a link that is suddenly capped to twice the audio bitrate, a 20-fold overload, and a link
that only becomes longer or lossy must keep its video. Earlier experiments showed that separate connections and deadline
shedding are not enough, and that the kernel's delivery rate and retransmission counts are poor signals. The controller
also has to work through the emulator's TCP proxy, where the kernel sees only loopback.

All figures come from `BenchmarkDegradedLink` (20 channels, 50 Mbit/s, 80 ms round trip unless stated), in the emulator's
proxy mode or its packet mode. The development figures are single runs, many on a machine with other load.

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

Packet mode, three runs each, with one mechanism switched off by `DISABLE=NAME`. The figures with everything on are in
[docs/links.md](../docs/links.md#measurements), or given here where they differ.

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
nothing at twice the audio rate, where the audio connection's own retransmission timeout dominates. That case is open.
