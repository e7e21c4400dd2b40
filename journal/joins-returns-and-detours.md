# Joins, returning routes and detours

Full-size runs were on a 32-core AMD EPYC virtual machine, one each. Scaled runs and virtual time had 3 cores of a shared one.

## The p99 with keyframes every 2 or 4 s

A scaled `streaming-formats` with a history showed two kinds of late start. The earlier guess, the edge's window, was only a trigger.

| Cause | Start | Change |
|---|--:|---|
| A backlog that had taken 80 ms, and would take 80 more, made the viewer start early. It then took the first playable position, although the rest came in the same millisecond | 1.15 to 1.33 s, and 3.5 s to catch up | A backlog that arrives at four times real time or faster is awaited |
| The last whole part of a backlog counted as the path's usual age if the first chunk came over 15 ms later. The edge writes that chunk with the next frame, after an acknowledgement | 0.5 to 0.65 s, and 0.7 s to catch up | While audio comes in chunks, the viewer waits a round trip and 70 ms for one of video |

| | Before | After both |
|---|--:|--:|
| p99 at full size, 15 fps and keyframes every 2 s | 1,030 ms | 505 ms |
| p99 at full size, keyframes every 4 s | 1,075 ms | 465 ms |
| First frame of the affected joins, in virtual time | 275 to 410 ms | 350 to 500 ms |
| `mobile-viewers` at 8% in virtual time, model of TCP: first frame, out of budget | 577 ms, 0.43% | 578 ms, 0.43% |

The two changes were not timed apart. The browser player is unchanged: it already waits 300 ms before it starts early, and was not measured with these intervals.

## `rolling-restart`

**Fixed: a stall about 4 s after a regional node's restart.** The probe of a returning route carried whole parts, so chunks began a round trip for each hop after the change. It now carries chunks. That exposed a second pause: a relay that had forwarded an unsaved chunk sent no notice when another source delivered the saved copy.

With chunks in every such probe, the simulated `regional-overload` had a silence of 2.2 s. The probe therefore has them only if its primary is timely and neither node has lacked CPU time.

**Open: the second edge of a region.** Hold fell from 20.4 s to 6.6 and 8.0 s in two runs, and the scenario allows none. In the first, which kept a history, there were 30 stalls of 2 to 150 ms. 28 were at an edge that had restarted 5 s before and then took over its neighbour's 250 viewers. No stalled viewer had moved, since those hold 300 ms of reserve. The edge's own viewers hold 175 ms, and their audio paused for up to 400 ms, partly as whole parts.

| Option | Result |
|---|---|
| The machine's slow first use of memory is the cause | Probably a wrong guess: the bursts came at the same seconds, 112 and 122, with 686 s and with 2 s of steal |
| Reproduce it with two sites, 40 channels and 200 viewers | No stall in four restarts |
| The receiving edge announces a delay | Not built. A player gains 150 ms a second, and the first stalls come 0.3 s after the move |
| The draining edge spreads its moves over a second, or warns its neighbour first | Not built, for lack of time to test it. It is the next thing to try |

## `backbone-fault`

A relay that its own replica fed never looked for a detour unless it lacked even the lowest rendition for 2 s. The shorter wait of 1 s needed a primary whose link sheds, and a node has no link to itself. The link from another replica now counts.

| First fault only, full size on 3 cores | Washington out of budget, 5 to 15 s into the fault | Frankfurt | Viewers out of budget after the ninth second |
|---|--:|--:|--:|
| Before, four runs | 1.5 to 9.6% | up to 1.7% | up to 18 of 240 |
| Before, one run of the whole scenario | 4.2% | 7.2% | up to 12 |
| After, two runs | under 1% | 1.8 and 4.8% | none |

**The limit of 1% is still missed.** In Frankfurt, a relay notices missing video after about 1.3 s and waits 1 s. The probes' budget grows from 1 to 4 to 16 in rounds of 0.8 s, and video resumes at a keyframe up to 2 s later. That is 3.1 to 6.7 s against the scenario's 5 s. The wait and the budget are the guard against F1, so they stay.

The cost, with a cap on a whole region that holds replicas, in two runs each: one failed probe, 90.4 and 90.5% of the bitrate against 93.5 and 94.0%, and 22 and 24 s of hold against 3 and 15 s. The share out of budget was 3.0 to 3.4% with both. The two builds also differed by other changes.

## Viewers without video, and `P3.skip`

A throwaway test ran the Go viewer against three real edges in virtual time, under the real checker. Each edge drew shed and withdrawn renditions, grouped and ended chunks, late video, feed outages, pauses and moves. It reported a planted skip in 45 of 120 sessions. In 43,400 sessions no viewer stayed without video, and there was one `P3.skip`.

| Finding | State |
|---|---|
| The viewer reported video that a catch-up had cut short only when video returned. After 12.8 s the checker had forgotten that part | Fixed |
| The probe out of audio-only allowed 330 ms and twice the session's lowest round trip, and takes two round trips. After a move to an edge over 165 ms farther away, an LL-HLS viewer never got video again | Fixed. It was found by reading, once a run on separate machines had shown that its stuck viewers used LL-HLS. That run kept no history, so the cause is not confirmed for it. The browser's probe has the same limit, but usually an open connection |
| `scarce-cpu` under `all-edge`: none with the shipped seed, and 17 with seed 11 and a Zipf exponent of 0.85 | Open. The seven that were read are "played a part that it did not receive", for two viewers of hosts that send in batches. None names a missing frame |

## `mobile-viewers`

The first frame keeps [its floor](adaptation-over-real-tcp.md): three round trips, the session's burst and the first part. Sending the first part frame by frame might gain 100 ms for the Go viewer, by the sizes. It was not built, since Chromium needs 230 ms of media to start.

The first full-size run of the final build failed: 815 ms at p50, 73.7% of the bitrate, 5 switches a minute at p95, one `P2.listed_age` and one `P4.video_return`. Its processors waited 495 s for the host in 105 s, and its timers were 68 ms late at p99, against 2 to 3 ms in the four runs before it. It was no regression. Side by side on 16 cores each, that build and the one before these changes both passed with 685 ms, 0.32 and 0.30% out of budget, and 84.9 and 85.4% of the bitrate. Alone on 32 cores it passed with 605 ms, 0.28%, 86.7% and a first frame of 570 ms.

In packet mode at 5% of the viewers and 20% of the channels, the delay was 585 ms at p50, with 0.80% out of budget, 80.1% of the bitrate, a first frame of 645 ms and no silence over 536 ms. One region's p99 broke P5. So the 1,035 ms at full size depends on the load, where every packet passes the emulator's TUN devices. The full size was not run again.

## `regional-degradation`

Its first full-size run with streaming was invalid. The cluster collapsed from second 4, during the viewers' ramp and 16 s before the first fault, and never recovered: 98% out of budget, and 6.1 million frames unsaved at the end. It streams 2,000 channels through six regional nodes, and `scarce-cpu` [needed 18, and hosts that send in batches](placement-buys-delay.md#runs-on-the-cluster). That the nodes lacked CPU time is therefore likely. A second run collapsed in the same way, with the machine 86% busy in a sample of 5 s, of which 6 points were steal. The six regional nodes took 12 cores in all, the generators 8.7 and the edges 3.3, and there were 7,332 origin starts. The scenario passed with whole parts. A regional node gives up chunks above 80% of its cores, and whether that rule acted here was not checked. The scenario's baseline of 420 ms remains unchecked.
