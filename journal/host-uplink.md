# Keeping audio ahead of video on the host's uplink

## Problem

Separate connections do not keep audio timely: both share the uplink's queue, and video fills it. The publisher must limit its own video.

## Method

One synthetic host (2,500, 1,200 and 500 kbit/s, and 64 kbit/s of audio) publishes to three in-process replicas through the emulated last mile, with a 60 ms round trip. After 3 s the uplink changes for 15 s. The figure is the time from the capture of an audio part's end until its saved acknowledgement, p50 / p90 in ms. It is 166 on a free uplink. Each cell is one run on a shared 32-core machine.

| Change | Halve a byte window | Set it from the delivery rate | Accept a level delay as the route | Drain, then probe (shipped) |
|---|--:|--:|--:|--:|
| 2.2 Mbit/s, 200 ms queue | 354 / 371 | 248 / 339 | 368 / 372 | 245 / 320 |
| 2.2 Mbit/s, 2 s queue | 316 / 1,212 | 256 / 328 | 273 / 589 | 244 / 305 |
| 0.8 Mbit/s, 2 s queue | 410 / 2,191 | 261 / 574 | 490 / 1,221 | 243 / 1,598 |
| 0.25 Mbit/s, 200 ms queue | 363 / 559 | 259 / 497 | 538 / 565 | 330 / 533 |
| 0.25 Mbit/s, 2 s queue | 981 / 2,352 | 292 / 2,326 | 2,312 / 2,359 | 1,845 / 2,337 |
| 10 Mbit/s, 1% loss | 168 / 204 | 169 / 199 | 168 / 177 | 169 / 185 |
| 100 ms more each way | | video lost for 6 to 30 s in scenarios | no video lost | no video lost |

Every frame was saved in every run. At 2.2 Mbit/s the two lower renditions stay live with the shipped version, and at 0.8 Mbit/s the lowest does.

## What went wrong

- **The second design was best on caps and wrong on routes.** It took any rise in round-trip time for a queue, so a longer route starved video for the whole fault. Degradation scenarios found it; the experiment above had no such row yet.
- **A level delay is not a route.** A full drop-tail queue is level too, so the third design adopted the queue as its baseline.
- **The first probe lost a race.** Video resumed at the same moment as the ping on the drained path, got ahead of it, and the queue again looked like a route (367 / 373 ms in the first row). The ping now has a 10 ms lead.

## Loss on a long route

With 90 ms more each way and 3% loss at the origin's site (`random-faults.yaml`, seed 6), shows
went `degraded` although no link was capped. A retransmission delays a ping by 1.25 round trips,
260 ms there, and each such ping drained the window. A drain now needs a delay of 1.5
retransmissions, or one that outlasts a retransmission. On a 60 ms route that changes the threshold
from 100 to 112 ms. Late video also [moves the show](replication.md#an-origin-that-is-slow-but-not-silent)
if the route to the origin has become longer. The two were measured only together, at a quarter of the load:

| Seed | Longest absence of video, before and after | Audio-only viewer-seconds |
|---|---|---|
| 6 | 5,903 and 3,275 ms | 1,117 and 351 |
| 3 | 4,654 and 2,113 ms | 519 and 198 |

## Outages and lossy uplinks

Three scenarios failed with no fault in the cluster. Each cell is one run on a busy 32-core machine.

| Scenario | Before | Cause | Change | After |
|---|---|---|---|---|
| `host-short-outage` | 15 silences over 2 s, and 15 handovers | The backoff had reached 0.4 to 0.8 s when the outage ended. A standby that reconnected first was asked to take over | A dial every 200 ms while there is no origin. A standby must have answered for 750 ms | No violation and no handover |
| `host-return-after-one-way-partition` | Silences of up to 2.27 s with a path | A SYN that was sent into the partition is repeated after 1 s | The same dials, overlapping | Longest gap 1.63 s |
| `lossy-host-uplink` | 7 takeovers, and up to 3.1 s without video | One slow ping counted as a slower path to the origin | The last three pings must all be 100 ms slower than the standby's | No takeover, but still 3.1 s without video |
| The same | 1.2% out of budget | The window restarted from the minimum round trip, which the jitter exceeds by half, and grew only at pings that happened to be fast | It uses the mean of the prompt pings, and grows unless two pings in a row are slow | 0.05 to 0.08% on three seeds, and no absence of video |

We had blamed the takeovers alone for the lost video. Draining only after two slow pings in a row gave 0.02%, but reacts to a cap 250 ms later, so it was dropped.

## Left open

A sudden drop to 0.25 Mbit/s behind a 2 s queue keeps audio about 2 s late for half of the 15 s, worse than with the second design. The likely cause is the video that is already in flight, up to 256 KiB or 8 s at that rate. Resetting the video connection would discard it, and was not tried.

## The backlog limit

Hosts first kept unacknowledged frames for one minute, while an origin keeps unsaved parts for five. In a long degradation a host reported 547 frames as lost, and at least one of those parts was saved later. Both limits are now five minutes. A saved acknowledgement was also clipped to the frames without an outcome, and so disagreed with the part. It is now reported whole.
