# Placement when edge capacity is scarce

## Problem

The controller should have at most half the out-of-budget time of the best fixed strategy. The cuts differ little ([placement-cuts.md](placement-cuts.md)), and the fixed strategies keep the link scheduler, which already sheds by audience and gives every channel its lowest rendition first. So they are strong baselines.

[placement-runs.md](placement-runs.md) has the final figures. All figures here are out-of-budget viewer-seconds in `scenarios/scarce-edge.yaml`, one run each unless three are given.

## First design: caps by moves, and steering

The solver capped feeds by moves. A new feed started at the median cap of the site's single-viewer feeds, and joins were steered from a fixed share of the backhaul. With 300 channels and 1,425 viewers at 12% payload, on an 8-core virtual machine, for seeds 1 to 3:

| Backhaul, Mbit/s | Controller | Most popular first | All regional | All edge |
|--:|---|---|---|---|
| 12 | 9,617 / 9,375 / 11,771 | 27,046 / 27,437 / 28,859 | 27,644 / 31,624 / 31,172 | 29,282 / 30,097 / 28,973 |
| 18 | 4,472 / 1,312 / 1,571 | 11,970 / 14,855 / 15,188 | 7,611 / 19,320 / 11,732 | 11,058 / 11,359 / 10,332 |
| 24 | 1,448 / 770 / 853 | 2,275 / 2,746 / 3,253 | 2,841 / 4,158 / 3,942 | 3,330 / 2,362 / 2,189 |
| 36 | 4,122 / 594 / 2,605 | 1,446 / 1,349 / 24,322 | 2,401 / 18,570 / 1,564 | 1,369 / 1,218 / 1,816 |
| 48 | 16 / 31 / 15 | 1,684 / 1,769 / 1,471 | 1,248 / 1,573 / 1,234 | 1,418 / 1,664 / 1,594 |
| 72 | 0 / 0 / 0 | 36 / 7,399 / 0 | 0 / 0 / 0 | 4,077 / 458 / 543 |

| Backhaul, Mbit/s, seed 1 | Controller | Without join steering | Without the median entry cap |
|--:|--:|--:|--:|
| 12 | 9,617 | 31,713 | |
| 18 | 4,472 | 8,517 | 6,142 |
| 24 | 1,448 | 2,123 | 1,288 |
| 36 | 4,122 | 827 | 415 |
| 48 | 16 | 631 | |

| Case | Controller | Most popular first | All regional | All edge |
|---|--:|--:|--:|--:|
| Full payload, 50 channels, 237 viewers, 30 Mbit/s a site | 407 | 486 | 524 | 895 |
| 300 channels, no backhaul limit, each edge limited to 0.25 cores by the launcher | 2 | not run | 0 | 5,552 |

The conclusion then was that caps gain little and steering most. It was true only of caps that came too late. The CPU case was not run again.

- **The first runs collapsed under every strategy**, with 39% of viewing time out of budget. Edges on a full backhaul detoured through other regions, which added uncoordinated senders to the same bottleneck. That was fixed in routing ([distribution.md](distribution.md)).
- **Per-channel bytes understated the backhaul**, since duplicated audio and control messages were missing. The controller now uses the links' own counters, and plans for more traffic while a full link stays congested.
- **Steering from a smoothed 75% of the backhaul came too late** at 36 Mbit/s. An unsmoothed 60% gave 353, 154 and 489.

## Where the rest came from

Each absence of video in the histories was grouped by the renditions before and after it. At full payload the gaps began in the fifth second, and almost all were a step down or a pause of one rendition: the link had congested, and shed without warning. Nothing that the controller did afterwards could undo that in time. Reading the code with that in mind showed five causes.

| Cause | Change |
|---|---|
| The entry cap followed the solver, so it fell only after the site was full, and reached the edge 2 to 3 s later. | The edge caps a feed as it starts, by a rule with a rate. The rule comes from the spare backhaul, so a step in demand can use only a bounded part of it. |
| Early feeds took the top rendition, and left no room for the lowest rendition of later ones. | A reserve for growth. |
| A feed that ended kept its assignment for 60 s, so in a churning tail many feeds bypassed the entry cap. | It is forgotten after 3 s, unless it dwells. |
| A cap was lifted before the moves that made room for it. | A lift waits for room, unless its audience has surged. |
| While other feeds dwelt, the solver took video from one although the lowest renditions fitted: 36 s on audio. | Audio only is an option only when they do not fit. |

A change of the old entry cap also moved every feed that the controller did not know yet, uncounted. Now the plan lists each placed feed at a limited site, and the others keep their cap.

| Case | Before | With these five | With stronger steering, a concave penalty and a looser reserve |
|---|--:|--:|--:|
| Full payload, 50 channels, 30 Mbit/s (all regional: 537) | 522 | 2 | |
| 300 channels, 24 Mbit/s | 728 | 3 | 0 |
| 300 channels, 12 Mbit/s | 9,617 | 6,274 | 2,036 |

With 50 channels one move is already 2.04% of the region, so that run fails the limit on moves, and later full-payload runs have 100.

- **The last 2 or 3 seconds were all LL-HLS viewers** whose cap was tightened. They learned of it only from the slate. Playlists now have the header `Livedge-Withdrawn`, and the solver avoids taking a rendition from LL-HLS viewers, since stock players ignore the header. In the simulation, that penalty and the next change together cut the moves from 1,293 to 312, for 1% of the bitrate.
- **At 12 Mbit/s even the lowest renditions hardly fit.** A site that is about to run out now makes the region steer channels of up to 40 viewers a site, in place of 5.
- **A linear quality penalty mixed top and lowest renditions**, and two small runs fell to 77% and 79% of the feasible bitrate. It is now logarithmic. Runs just above the capacity for the middle rendition then had 89% and 94%.
- **A reserve that followed the noise of the feed count capped an 11-viewer feed.** Use may now drift into half of the reserve.

Not built: a reserve for every live channel that a site lacks. It needs no forecast, but at a small site with a large catalogue it would exceed the backhaul and cap everything.

## Each part by itself

`go test ./internal/control/placement -run '^$' -bench Scarcity -benchtime 1x` simulates the scenario's audience with reports that are 2 s old. At 2,000 channels, full payload and 800 Mbit/s, with only the first five changes:

| Without | Peak load of the backhaul | kbit/s played |
|---|--:|--:|
| nothing | 87% | 1,741 |
| the entry rule | 167% | |
| the reserve | 93% (103% with 100 channels) | 1,782 |
| steering | 87% | 1,024 |

A running cluster agrees, on the build before the tenth of the backhaul below ([the table](placement-runs.md)): the entry rule removes the gaps, and steering raises the bitrate. Steering without caps gained nothing there, because the links congested during the ramp and a congested site takes no steered join.

## Steering must not overload a site

The first steering had three faults that this scenario, with its equal sites, did not show. One scarce site among ample ones never steered. Targets were chosen without regard to their viewer, CPU and egress limits. And for the 3 s until the plan changed, every join of a flash crowd on a small channel went to one node. Each has a test now.

## 2,000 channels: the runs that failed

| Setup | Controller | All regional | Cause |
|---|--:|--:|---|
| The file as it is, one shared 32-core machine, first design | 528,812 | | 3 million frames lost. CPU, and probably the emulator's limit on open files |
| The same load on seven machines, 80 Mbit/s | 596,847 | | 2,000 hosts started within 4 s on regional machines that were 85% busy, and origins kept changing |
| 2.5% payload, batched hosts, 75 Mbit/s | 288,161 | | The cap counted viewers, see below |
| and half the viewers, 55 Mbit/s | 43,876 | 100,452 | The same |
| That load on the shared 32-core machine, 45 Mbit/s | 95,329 | 53,703 | Not traced. The generators' timers were twice as late in the controller's run, and relays changed routes for lag in both. It was before two later fixes: to the link's exit from congestion, and the tenth of the backhaul below |
| 4% payload, seven machines, 70 Mbit/s | 78,931 | 82,347 | The cap counted viewers |
| The same with a deep `tc` queue | 33,775 | | The same |
| The cap on the regions' traffic only | 16,928 | 33,535 | Sites ran at 88% of the cap, and congested after a stall upstream |

Four runs congested at half of their cap, about 20 s in. The wrong guesses were a stalled machine, synchronized hosts and a shallow queue in the shaper, and a controller that learns a lower capacity was almost built for the last. The shaper's own byte counter gave the answer: the cap was on a whole machine, and a steered viewer on one machine gets its video from another. Those runs did find a real fault: at reduced payload a link never left its congested state ([link-rate-control.md](link-rate-control.md)).

The last row led to keeping a tenth of the backhaul for headers and backlog. The run at 70 Mbit/s then gave 15,455, which is within the noise of 16,928: congestion began at 84 s in place of 66 s. The run at 45 Mbit/s has that change and did not congest.

What is left at 2,000 channels is upstream of placement. Out-of-budget viewers in each second correlate with the mean age of video at the relays, by 0.91 at 45 Mbit/s and 0.75 at 70. That age is about 190 ms, and jumps to between 300 and 540 ms for a second. Dozens of channels change their origin in those seconds, which may be a cause or an effect.

## Comparing on one cluster

A strategy used to be a node setting. It is now a policy in the API, so the strategies run one after the other on one cluster. Feeds that still dwell carry their assignment into the next run, which costs a fixed strategy 40 to 90 moves at full payload. That did not weaken the baselines: on fresh clusters, and a slightly earlier build, all-regional had 2,261 at 40 Mbit/s and 671 at 60, against 2,087 and 382.

## Audio only after congestion

In the full-payload run at 40 Mbit/s, one link congested at 22 s and one viewer then had no video for 36.9 s, about the dwell time. Congestion raises the controller's estimate of the traffic, so the lowest renditions seemed not to fit. The simulation reproduced that. Audio only now needs the nominal bitrates to exceed the whole backhaul. The tables are from before this change. After it, seeds 1 to 4 at 40 Mbit/s passed with no out-of-budget time. No link congested in them, so only the simulation shows the change at work.
