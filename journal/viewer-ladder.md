# The viewer ladder on varying last miles

## Problem

The first ladder passed every clean test and failed `scenarios/mobile-viewers.yaml`: 72% of the feasible bitrate (80% needed), 8 switches a minute at p95 (4 allowed), and 4 to 6% of samples out of budget in each region (1% allowed). Those runs use `--scale-viewers 0.15 --scale-channels 0.3`.

To iterate faster, the real viewer ran in virtual time against the mock edge of `client/viewer_fixture_test.go` and the real link emulator, and printed one character for each 200 ms sample. The strings showed the causes directly. The simulated figures below are for 1 s keyframes, from 20 to 200 sessions, so differences of a few tenths of a percent are noise.

## What was tried

Steps 1 to 3 drew each bandwidth independently, which is harsher than the scenario. Later steps used the scenario's random walk and session lengths, so compare only within each group.

| Step | Change | No video, cellular | No video, weak | Bitrate share, cellular | Sessions over 4 switches a minute |
|--:|---|--:|--:|--:|--:|
| 1 | Mean throughput; abandon at once; restart at the next keyframe | 3.27% | 15.8% | 0.65 | |
| 2 | Medians; confirm a slow transfer after 40 ms; a 1.38 s target on constrained links; decode forward from the previous keyframe; a switch credit | 1.30% | 2.9% | 0.73 | |
| 3 | A spare connection; keep the old rendition only if it fits beside the new one | 0.52% | 4.2% | 0.75 | |
| 4 | Random walk; a margin on catch-up estimates; a lower threshold for the lowest rendition | 0.35% | 1.5% | 0.86 | 10.5% |
| 5 | Step down on an accumulated deficit of 120 ms, or on four slow parts (rejected) | 0.97% | 3.0% | 0.87 | 11.1% |
| 6 | Step 4, with headroom during the join and for a step up that the credit cannot reverse | 0.35% | 1.9% | 0.87 | 6.8% |
| 7 | A switch costs 18 s instead of 15 s; a spare connection at a join with a long round trip | 0.27% | 1.1% | 0.85 | 5.6% |

The changes within a step were not measured one by one.

- **A retransmission looks like congestion** until the data behind it arrives. The first read after the stall triggered false steps down on a link with 30% to spare.
- **A new connection waits in the queue twice.** Behind the video that it was to replace, the response took 554 ms to start at a 60 ms round trip, because the SYN-ACK and the response each waited in a 200 ms queue.
- **The buffer is the only defence against a sudden drop.** A link with less than three times the top bitrate now plays at 1.38 s. That is within the budget, but those viewers do not get the sub-second delay.
- **A third of the sessions over the switch limit had joined too high**, on a link just below the top bitrate.

With 4 s keyframes, 2.8% of cellular samples still have no video, half of them at the join: neither the backlog nor the next keyframe arrives within 2 s. The scenario passes because three quarters of its channels have keyframes every 1 or 2 s.

At 622 viewers, two runs each had one session of 1,509 whose video stayed away for 7 to 8 s. The simulation reproduced that on links within a few percent of the lowest bitrate: video restarted at a keyframe just ahead of the playhead, was late at once, and restarted again. It now restarts at the live edge when the link has no capacity to catch up. On simulated links of 450 to 680 kbit/s, that cut the time without video from 7.3% to 6.0%, and the next two scenario runs passed. Two runs do not show that so rare a failure is gone, and the browser player does not have this rule.

## Audio on a collapsing link

At 150 kbit/s one packet takes 77 ms, so anything beside the audio is a gap. Two causes showed only outside the mock edge:

| Longest gap | Cause | Fix |
|--:|---|---|
| 1,556 ms, in Chromium | Late audio looked like a dead edge, and a hedge doubled the audio traffic | Wait 800 ms instead of 460 ms on a congested link |
| 2,577 ms, in the scenario | After a 5 s outage, the old connections, video and three hedges shared 270 kbit/s | Drop them all, and resume audio alone |

After that, about one run in twelve still had a gap of 300 to 900 ms, a second after the cut. I guessed three times without a trace, and changed the ladder each time: forget audio samples at a step down, need two fast audio parts for a probe in the first 4 s, and measure a collapsing transfer from its first pause. The gaps stayed. Only the last change has a measured gain: the worst gap in virtual time fell from 82 to 48 ms.

A log of every read, beside `ss -ti`, then showed audio waiting in the emulator's receive buffer on an idle link. When a connection closed, the emulator drained its buffer without pacing and charged the bottleneck for it. With that fixed, 0 of 66 cuts had a gap, against 5 of 68 over 100 ms before.

Probes are gated by the spacing of each audio part's two packets, which costs no traffic. Requiring the median of three at all times, instead of the best, doubled the time without video on weak links (1.1% to 2.3%), because jitter hides the spacing.

## The playout margin

The target first covered the slowest arrival of the last 8 to 16 s plus 100 ms. One late part then raised the delay for 16 s, so the worst 2 s period is now ignored. An origin handover delays one part by a further round trip, 270 to 300 ms between distant regions: rolling restarts gave 39 viewer-seconds of hold with a margin of 100 ms and 6 with 180 ms. A margin of 310 ms put viewers in Sydney at a p99 of 825 ms for hosts in their own region, above the 800 ms target. So the margin is 260 ms, as far as the delay stays under 930 ms, and playout slows to 0.65 while audio is overdue, which absorbs about 100 ms more. With that, Sydney is at 735 ms, and `rolling-restart.yaml` at a fifth of its size has no hold.

## Wrong guesses

- I concluded that no ladder could meet both of the scenario's thresholds, from a simulation of an ideal one. It drew bandwidths independently, and the scenario uses a random walk. On the real workload the ideal ladder reaches a share of 0.96 at 4 switches a minute, and the scenario was not changed.
- The clock offset used the round trip of the one session request. A watch page on a loaded machine showed 2.4 s of delay, probably from one slow response. Every stream now adds a sample, and LL-HLS viewers request `/time`: that alone cut their late samples on a lossy link from 1.24% to 0.20%.
