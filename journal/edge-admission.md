# Admission by the event loop's load

## Problem

An edge without a stated capacity was full only if it lagged **and** used 85% of its own processors. On separate machines, edges that got a third of their processors never met the second condition: two went from 70% to 98% busy and stayed there, 23% of all viewers were out of budget, other edges were half idle, and no join was redirected. An edge that was short of egress redirected joins at the top rendition until another region refused its own viewers.

All figures below are single runs at full payload with TLS, on a shared 32-core machine whose speed varied by about 20% between runs.

## The signal

The test is `edge-overload.yaml`: three nodes of 0.5 cores, offered about 150% of what they serve. Except in the first row, a build that hides the CPU limit from admission was used. The first four rows ramp over 15 s and the rest over 30 s.

| Full at | Viewers a node | Admitted viewers |
|---|--:|---|
| 95% of the stated CPU, at about 120% of the load | 650 to 830 | p99 785 ms |
| A lag of 200 ms in four samples in a row, then a limit that grows with time | 900 | **Collapse: 81% of all viewing out of budget** |
| A limit of viewers / utilization, with 5% growth until a lag of 100 ms; least of four samples | 650 | 31% out of budget, 628 late refusals, a cycle of 10 s |
| Mean utilization of 90% | 700 to 850 | p99 1,365 ms, with saturation once |
| Mean utilization of 85% | 700 to 850 | p99 1,280 ms, with saturation once |
| The same, and a fifth of the headroom at a time while joins are refused | 700 to 840 | p99 910 ms, no gap. Chosen |
| The chosen rules with the stated CPU | | p99 770 ms, no gap, at least 90% of 750 a node |

**Wrong guess: lag of one part duration is the start of overload.** It is the end. A push response sends one video part in each pass of the loop, so at a lag over 200 ms all video falls behind. The edge then drops it after 2 s, which relieves the loop and pins the lag at 200 to 230 ms. The signal looked mild while nobody had video.

**CPU time says little.** It was at the limit from 450 viewers on, and the node served 750, because a busy loop is cheaper for each viewer. The share of wall time in which a loop has work does rise until the end, includes stolen time, and gives the headroom directly. So the controller needs no learned limit and no probing, and has no state that outlasts a fault.

**The least of four samples** was meant to ignore pauses, but utilization varies from 40% to 100% within each keyframe interval. A mean is safe too, because a sample cannot exceed 100%. Lag still uses the least.

**Refused viewers are a backlog.** One idle second admitted 60 to 100 of them, 13% of the node.

**Extrapolating too early refuses a growing audience.** The stated CPU limit was first extrapolated from 80%, and `busy-edges.yaml` had 443 refusals during its ramp: there the channels cost twice what the viewers do. On separate machines, a pause among the first joins made a nearly empty node redirect to another region. Both limits are now extrapolated only near them, or while joins are being refused.

A node that has its processors to itself is full at 97%, and one that waits for them at 85%. At 85% in the runs above the process used 92 to 98% of its limit, because reading the links is not the loop's work. The 97% has unit tests only.

## A slow node

`slow-edge.yaml` gives one of three nodes a third of its CPU time.

- The lag passes the viewers' 460 ms within 0.7 s, so about two thirds of them hedge before any move is granted. In a region with one site they all went to another region, whose node then redirected its own joins. Alternates now stay in the region.
- With 8 threads under a limit of 0.13 cores, 3 to 15 joins in the first 2 s were redirected after 1.0 to 1.45 s. The kernel left single threads without a processor for over a second. Bounding a round by time and answering new connections at once brought 15 down to 5. Polling again after the mailbox and admitting four overdue connections a round gained nothing, and were removed. With 2 threads, which is what Go chooses under a container's limit, there is none, and the scenario states `cpu_cores: 2`. With 1 thread there was one, at 1.08 s.
- In the final run the region's p99 is under 1.5 s in every second from 5 s after the fault, the longest audio gap is 177 ms, and nobody is refused.

## Lowering renditions

For egress, one bitrate limit applies to all viewers. A limit for each viewer would use the egress better, by up to the ratio of two renditions, but the session and the push responses of one viewer would have to agree on it.

For CPU time the reduction applies to a share of the viewers. In its first runs it made the overload worse for 4 s, since each step down was a TLS handshake and a backlog. That, and dial storms on separate machines after each shed rendition, led to `substitute=1`: the edge changes the rendition inside the response. `egress-full-flash-crowd.yaml` had 0.28% of viewing out of budget with the first controller and new requests, 0.01% with the final controller, and none with substitution. A rendition that ends without warning now leaves a gap until the next keyframe, where a new request could start at the previous one.

## Guests

"A crowd never makes another region refuse its own viewers" holds for every later demand only if guests are never admitted, or are disconnected. The first refuses viewers while a region is idle, and the second breaks P4. A node lends up to half of its capacity.

## Viewers per core

A fifth of `site-load.yaml`, with the four variants running at the same time, once:

| Variant | Viewers per edge core | Edge memory |
|---|--:|--:|
| Unchanged | 768 | 1,010 MB |
| Every channel but the top three served by its owner | 928 | 616 MB |
| One push response | 872 | 979 MB |
| One thread instead of eight | 929 | 949 MB |

A profile had 31% in socket writes, 20% in TLS, 18% in the links and 12% in Go's scheduler.

- **The owner.** A redirect costs a join three round trips. Answering the session for the owner still costs two. A viewer cannot compute the owner, which depends on the channel's replicas. Moving viewers after they have joined leaves the first node subscribed most of the time. So `/edges?channel=` names the owner before the join, and only `steer=1` gets a redirect.
- **One response** was not built as the default. It gains 14%, and costs a median audio gap of 218 ms when the last mile collapses ([push-responses.md](push-responses.md)).
- **Fewer threads** gain only while a node is mostly idle.
