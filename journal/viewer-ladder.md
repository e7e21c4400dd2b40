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

At 622 viewers, two runs each had one session of 1,509 whose video stayed away for 7 to 8 s. The simulation reproduced that on links within a few percent of the lowest bitrate: video restarted at a keyframe just ahead of the playhead, was late at once, and restarted again. It now restarts at the live edge when the link has no capacity to catch up. On simulated links of 450 to 680 kbit/s, that cut the time without video from 7.3% to 6.0%, and the next two scenario runs passed. Two runs did not show that so rare a failure was gone, and it was not: see the next section.

## The scenario at full size

It passed with 622 viewers, at 82% of the feasible bitrate, and failed with 2,063, at 76%.

**The generator was the main cause.** A capped, lossy last mile is emulated packet by packet, at about 3 ms of CPU for each viewer-second. All 2,063 viewers ran in one process with 8 threads, since a second process started only above 4,000. Late reads look like a slow link. The run still counted as valid, because timers were under 100 ms late.

| Full size, 32 cores | Timers late at p99 | Bitrate share | Out of budget | Violations |
|---|--:|--:|--:|--:|
| One viewer process, beside other jobs | 52 ms | 62.1% | 2.67% | 18 |
| Processes sized by their viewers' cost (four), the same ladder | 23 ms | 82.7% | 0.65% | 2 |
| The changes below | 3 ms | 88.0% | 0.33% | 0 |

The rest came from the history, printed as one character a sample, and from `go test ./client -run MobileLinks -v -mobile-share 0.3`, which plays the scenario's own sessions in virtual time. On the old ladder it gave 83.8% and 0.60%, close to the real run. At that share, 0.4 points of bitrate and 0.07 of out-of-budget time are noise.

| Finding | Change | Its gain in the simulation |
|---|---|---|
| A join kept a low estimate from the previous channel for 18 s: 4.5 of the 16 lost points | Step up once, before playout, on two samples of the backlog | That loss fell to 1.3 points |
| A join on a slow link requested a keyframe that could never catch up, abandoned it, and did so up to three times. It assumed keyframes every 2 s, and a restart that takes no time | The session names the keyframe interval. `ladder.Planner` compares the times to the first picture. Playout starts as soon as video covers the target | With the next row: joins without video on 1 s keyframes fell from 0.16% to 0.02% of samples |
| A lost SYN cost 1 to 1.6 s | A second attempt after 350 ms | Not separated |
| A step down abandoned the old rendition although it could have reached the keyframe | Keep it while each part is in time and its successor's keyframe still fits | 0.53% without any predecessor, 0.43% if it must reach the keyframe, 0.36% as built (all sessions) |
| On a link at the lowest bitrate, video settled one part behind the playhead, which the rule tolerated. It was missing for up to 17 s | Restart after three late parts without spare capacity | Such a link: 28.5% to 16.8% without video |
| That restart was late again, since the newest audio had waited behind the abandoned video | Start two parts later | 16.8% to 8.8%. Gaps of 6 s or more: from 137 in 500 sessions before both changes to 0 in 1,500 |
| After an outage on 200 kbit/s, 2 s of stale audio came first. During a join, video and a second audio stream came too. These were the two violations | `max_backlog`, and video waits for playout | Silences of 2 s or more, in samples of 200 ms: from 66 in 500 outages to 2 in 1,500 |
| A step up waited for credit | A switch costs 16 s | See below |

| Switch rule, at half the sessions | Bitrate share | Sessions over 4 switches a minute (5% allowed) |
|---|--:|--:|
| 18 s | 87.3% | 1.9% |
| 15 s | 89.1% | 2.5% |
| 13 s | 89.8% | 3.6% |
| 18 s, safe headroom 1.2 instead of 1.35 | 87.7% | 2.5% |
| 18 s, headroom 1.05 instead of 1.1 | 87.7% | 2.2% |

16 s stays above the 15 s that the limit implies, so that a long session cannot exceed it by steps up alone. Most of the remaining loss is that wait. Most of the remaining time without video is on channels with keyframes every 4 s, where a slow link can neither decode forward nor wait: the bottom half of channels, which has them all, is still 1.2% out of budget.

Two later runs each failed on one silence after a viewer's outage:

| Seed, commit | Result | Cause |
|---|---|---|
| 1 and 2, 0a3ee2f; 3, 71e35f2; 4, f40c8d0 | Passed, with 87.6 to 88.0% of the bitrate | |
| 5, f40c8d0 | Failed: 2.06 s | The edge had dropped the channel during the outage, and `max_backlog` did not apply to the 4.5 s that it then fetched. The response now waits until the channel is warm |
| 5, f44e16d | Passed, with 88.1% | |
| 1, f44e16d | Failed: 2.12 s | The emulator. A blocked path has no cap, so it read 23 kB of a closed video connection as one unit, which then held the 207 kbit/s link for 883 ms. It now resumes with one segment, as TCP does; a model-made review accepted that. In a run of the weak cohort alone, the same session was then silent for 1.45 s |
| 1, 937dcbd | Passed, with 87.9% and a longest silence of 1.44 s | The only full-size run after the change to the emulator |

The virtual-time tests crashed under `-race`, inside the detector. Go 1.26 runs an expired timer of a synctest bubble on the calling goroutine with a context that the bubble shares. The mock edge and the emulator now wait at least 1 ns.

## Decoding forward in a browser

A media element decodes forward only in a seek, which interrupts the audio. So the player rewrites the frames since the keyframe into one fragment whose frames all start within 1 ms of the last frame before it. Chromium decodes them and shows none. With keyframes every 8 s, video returns within 0.7 s of the link, where it waited for the next keyframe before.

The first version put those frames in the last 3 ms before the live part. One rejoin in six then seemed to start with a stale picture, so I blamed the renderer's cadence and moved them. The rate stayed the same. The fault was in the test's recorder, which scaled the first picture to the size of the slate before it. The second version stayed, since it depends on no display timing; there is no evidence against the first.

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

Adding that margin to the slowest arrival made every millisecond of queueing at a busy edge a millisecond of delay. A handover seldom meets a slow arrival, so it is now 300 ms on top of the fastest, and the slowest keeps its own 100 ms. At light load the two differ by under 10 ms. Jitter of up to 160 ms is now free.

Slower playback could take the delay above 1.8 s, which marked the path as steadily late, so that the next stall resumed with audio 2.0 to 2.1 s old. A limit of 1.9 s was not enough on separate machines, where the checker saw ages about 115 ms above the viewer's own estimate, so nothing now raises the delay above 1.8 s. In the same run a site loss that spanned two periods of 2 s held 3% of viewers at the 1.38 s target for 16 s, which that error put out of budget. Two adjacent late periods now count as one after 4 to 6 s. The audit then saw 2.06 and 2.75 s: late arrivals had raised the target itself above the limit. Whether a path is steadily late is now explicit state, which only 2 s of silence sets.

## Wrong guesses

- I concluded that no ladder could meet both of the scenario's thresholds, from a simulation of an ideal one. It drew bandwidths independently, and the scenario uses a random walk. On the real workload the ideal ladder reaches a share of 0.96 at 4 switches a minute, and the scenario was not changed.
- The clock offset used the round trip of the one session request. A watch page on a loaded machine showed 2.4 s of delay, probably from one slow response. Every stream now adds a sample, and LL-HLS viewers request `/time`: that alone cut their late samples on a lossy link from 1.24% to 0.20%.
