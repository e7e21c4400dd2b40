# The edge chooses the rendition

## Problem

Players on constrained links kept 1,380 ms of delay, because they learned late that a link had shrunk and then needed a new request behind the old one's queue. Audio had its own connection for the same reason ([push-responses.md](push-responses.md)).

## Method

`TestViewersOnMobileLinks` in `internal/node/edge` plays the push sessions of `mobile-viewers.yaml` in virtual time, with the real edge and the Go viewer. It shows the edge either cumulative acknowledgements that take half a round trip ("ACKs", harsher than real ones, which are selective), or what the emulator's proxy shows ("proxy"). Figures are for chunks, at 10 or 15% of the viewers; 0.1 points of out-of-budget time and 1 point of bitrate or switches are noise. The player changed during this work, so compare rows only within a table.

## The signal

| Option | Decision |
|---|---|
| `TCP_INFO` before each write | Chosen. It costs one system call and no client support |
| HTTP/2 or WebSocket pings | They would see through TCP proxies, and need no change to the emulator. Each costs a read and a wake-up, and `fetch` over HTTP/1.1 has none. Not built |
| The kernel's delivery rate | It is a lower bound while the sender is limited by its media, which is nearly always. Not used |

The emulator did not show a sender what a bottleneck does. Its proxy took 200 ms of queue and about 14 kB more from the socket, all acknowledged at once, which is more than a player's whole buffer. Acknowledgements cannot be delayed without root, so a capped last mile now takes one round trip ahead, and its receive buffer is 4 KiB. That also shortens the queue that two connections share, so LL-HLS and the player's own ladder are not comparable with earlier runs. Packet mode now carries last miles too, with the kernel's TCP.

## Congestion

A cumulative sum of the time by which a busy path falls behind the bitrate finds both the change and the rate since then.

| Finding | Change | Gain |
|---|---|---|
| A retransmission counted as no delivery, and the burst after it was ignored because the path was no longer busy | A stall counts only with the bytes that end it, and only if the path is still busy | ACKs: bitrate 45% to 76% |
| A route that grew by 150 ms sent a viewer to the lowest rendition. The window then limited the rate, which confirmed the estimate | The first pause does not count, and the window is wider while the path keeps up | No step down in the unit test. A wider window at all times cost 0.1 points out of budget |
| On real sockets, viewers stayed on 2.5 Mbit/s over a 2.1 Mbit/s link for 8 s, with skips. Acknowledgements came in bursts of 14 kB, each of which ended the busy period | A path is also busy while video waits for it | With the join's fixes, in `livedge bench`: 1.95% to 0.45% out of budget. The simulation had not shown it |
| A probe needed 110% of the lowest bitrate, so links between 564 and 650 kbit/s never got video back, which violates P4 | 85% is enough, and video is given up below 70% | In packet mode, five such violations before |
| Skipping at 700 ms of lag cut holes into joins that were catching up | Skip by the frame's age | 0.74% to 0.47% out of budget at 1.4 s. 1.2 s then gave 0.28% against 0.45%, because a joining player cannot start on older video |
| A pause of the edge's process made its video late, and it stepped down or skipped on a healthy link | An interval in which the path delivered everything is no measurement | The smoke scenario had failed under the race detector |
| In `livedge bench`, stalls of about 200 ms sent viewers of 5 Mbit/s links to the lowest rendition. Only pauses under 180 ms were ignored | The first pause is ignored however long it is | Bitrate 78.2% to 85.3%, in one run each. LL-HLS, which this does not affect, rose by 4.7 points too |
| A collapse to 130 kbit/s was silent for 1.6 to 2.06 s | The player reconnects once audio is 350 ms late and data only trickles | 1.0 to 1.6 s. Two responses had 0 to 0.2 s, with the 1,380 ms reserve |

## The join

The scenario allows 5% of sessions more than four switches a minute, so one visible step up in every join is too many. The first rendition must be right before anything is known of the path.

| Design (proxy) | First frame p50 | Bitrate | Out of budget | Sessions over 4 switches |
|---|--:|--:|--:|--:|
| Start at the top, and correct downward. Silence reached 3.8 s | 1,760 ms | 86.8% | 0.73% | 1.9% |
| Measure with padding, then send video | 690 to 810 ms | 86.5% | 0.54% | 1.9% |
| Start low, and restart higher if the backlog arrives at once | 496 ms | 79.6% | 0.28% | 1.7% |
| Start low with padding. The player waits a round trip and 25 ms. A late result applies at the next keyframe | 541 ms | 84.4% | 0.64% | 15.4% |
| The same, but a late result waits for credit, and 40 ms of measurement with a wait of 50 ms | 578 ms | 84.5% | 0.49% | 3.1% |
| **90 ms of measurement, a wait of 125 ms, and a free correction by the first probe** | **642 ms** | **85.7%** | **0.31%** | **2.8%** |

The third row is nearest to the target of 480 ms, and fails the 80% without which a run is invalid. The fifth passed here and failed on real sockets, with 77% and too many switches: 40 ms is one burst of acknowledgements, so the estimate was off by up to 40% either way. With ACKs, slow start makes the result too late for most joins: the first frame is at 525 ms, and 13% of sessions exceed the switch limit.

A message that tells the player when the measurement has ended would replace the fixed wait, and fit both kinds of path. Measuring during the session request would save a round trip. Neither was built.

## Runs of the scenario

`livedge bench scenarios/mobile-viewers.yaml --scale-viewers 0.07 --scale-channels 0.2 --scale-sites 0.5`, full payload, on 3 cores of a busy machine. The figures include the LL-HLS cohort.

| Run | Timers late at p99 | p50 | Out of budget | Bitrate | First frame p50 | Switches at p95 | Result |
|---|--:|--:|--:|--:|--:|--:|---|
| Seed 1 | 21 ms | 620 ms | 0.43% | 85.3% | 670 ms | 4 | Passed |
| Seed 2 | 34 ms | 660 ms | 0.52% | 83.4% | 790 ms | 5 | Failed on the switches |
| Seed 2, 22 s of credit a switch (rejected) | 44 ms | 705 ms | 1.07% | 72.3% | 795 ms | 5 | Failed. Hosts had gaps too |
| Seed 1 in packet mode | 14 ms | 630 ms | 1.97% | 69.0% | 605 ms | 6 | Failed, with one silence of 3.6 s on a link of about 450 kbit/s |
| Packet mode with the player's own ladder, an earlier commit, `release: immediate`, 8% of the viewers | Not kept | 1,190 ms | 7.40% | 56.6% | Not kept | Not kept | Failed, with 17 silences of up to 8.1 s |

In the simulation, 22 s of credit took the sessions over the switch limit from 3.3% to 2.1%, and the bitrate from 85.5% to 83.0%. The kernel's TCP (BBR) is much harder than the proxy's model for either design, and was not tuned for.

## Wrong guesses

- I expected the step down to be the hard part. From the first working version, changes of bandwidth caused about 0.2% out of budget, and joins the rest.
- Ideal links were assumed to need no care. Loopback segments are 64 KiB, so a delayed acknowledgement made 7 kB look like 40 ms of queue, and such viewers got 92% of the bitrate. One unacknowledged segment now counts as delivered.
