# Distribution: routes, repair and shedding

`distribution-trials.md` has the design that replaced the routing, shedding and repair below.

## Problem

Parts must reach 40 sites within the delay budget, through silent failures and narrow
links, with no controller. Runs below are at reduced payload unless stated. Each figure
is from one run, some on a machine that other jobs were using, so only large differences count.

## One hub for every hop

Replica to relay, relay to site and node to node need the same subscriptions, repair
and shedding, so they share one implementation, tested in virtual time. Considered and
not built: one stream object for a node that is both replica and relay. Its forwarded
records would have made it look like a good source of video that it did not have.

## Which parts travel early

At first every part left before its notice, at every hop: two messages. A follower saves
1 ms after it receives, and on the backhaul an index record shares its connection with
its notice, so neither gains anything. They now travel once, already saved. Video from
an origin still travels early. In `forced-moves.yaml`, notices fell from 10.5 to 2.2 MB on
the backhaul and from 22.7 to 11.2 MB at the relays.

## Cold joins

| Step | Finding |
|---|---|
| First version | first frame p99 1,300 ms in `forced-moves.yaml` with 30 channels, on a loaded machine |
| Start at the nearest replica, not the origin; open video connections in advance | 1,125 ms with 100 channels, on a quiet machine |
| Wrong guess: a rendition promoted right after a join waited for repair | the test written for it passed without the change |
| Log every request | a viewer asks for the track list first and for a track one round trip later, so a cold join crossed the regions twice |
| A cold relay takes every rendition from its last keyframe | 550 ms in the same run, with the other packages' changes of that hour too |

Backfilling the whole window for a new track was rejected: it is about five times the
bytes of one keyframe interval, and few viewers need it.

## Index 0

The hub used 0 for "no position", and the simulation started at generation 1, so nothing
noticed that a new channel's first part has index 0. Shows started at part 5. The first
explanation, that the local follower misses the first parts, was plausible, had a failing
test and a fix, and was not the cause. An eviction loop had been discarding row 0 by
accident; when it was rewritten, new channels were silent for 3 s. The hub now numbers
parts from 1 and the simulation starts at generation 0.

## Detours

The first rule moved a channel to any route that looked better. A route that carries only
notices always does, even behind the same bottleneck. With a site's backhaul capped at
18 Mbit/s, an edge made 2.4 detours a second, 14% of its bytes were duplicates, and ready
age was 4 to 5 s. Index records were also fetched from a second replica 60 ms after its
notice, which doubled the audio on a link that was late because it was full.

| Change | Effect |
|---|---|
| No detour or early fetch through a region with a queue; none at all after two regions shed at once; slow start | `scarce-edge.yaml` at 18 Mbit/s: no route change, 0.4% duplicates, longest audio gap 137 ms; video still starved (28% out of budget) |
| A queue on a second region's link counts as proof that the bottleneck is shared | no trial detour, which had refilled a 150 kbit/s link 3 s after the cut |

A region whose links fell in one step from full video to twice the audio bitrate (40 channels,
800 viewers) showed a second form of the problem. Every link went quiet in turn, and each
failover brought a backfill of video through the same cap.

| Build, runs alternating | Longest audio gap in each run, ms |
|---|---|
| Guard as above | 2,710; 2,706 |
| Other sources go silent while their link has a queue, and a congested detour ends at once | 3,657; 1,322 |
| The transport detects the cap sooner | 2,622; 730; 771 |
| No failover between quiet links, and audio first on a narrow one | 1,025; 572; 2,494 |

Only the transport's change shows a gain, and one run in three still breaks the 2 s promise. In the
last such run the relay still made 60 failovers, because one link got a heartbeat through while another
did not. Whether they caused the gap or followed from it is not known. Delaying them was not tried: it
would also delay the failover from a lost site on a busy node.

The cost: a channel stays on a narrow link while another region's link has a queue for an
unrelated reason.

## Shedding

The allocation followed the transport's rate to within a few percent, and the transport
still dropped video: two relays shared one backhaul and its queue stood at 200 ms. After a
drop, the rest of the keyframe interval was sent for nothing and the edge kept fetching.

| One site, 100 channels, 18 Mbit/s | Out of budget | Video sent and not received | Fetches |
|---|---|---|---|
| Trust the transport's rate | 84% | 28% | 50,470 |
| Pause a rendition after a drop and back off by 5% | 0.75% | 0.4% | 5 |

When replication sheds video, the relay's own replica lacks it and no link says so. The relay
reports a track as shed after three overdue parts. It did so only for watched tracks at first, so
viewers tried each other rendition in turn. With all renditions covered, and with the limit on fetches
below, `regional-degradation.yaml` at 160 channels went from 119,000 to 43,000 fetches and from 568 to 390 s
of audio-only viewing. Its longest audio gap was 652 ms before and 1,132 ms after, in one run each.

`flapping-link.yaml` at 160 channels is marginal. One run had no violation and 89% of the feasible
bitrate, and a later one had 9 late returns of video and 79.8%. Both lose their video in the phase that adds
200 ms and 3% loss with no cap, where the transport reports congestion and the relay sheds. In the capped
phase, viewers are back on video within 3 s of each recovery.

## Repair

The retry budget started at the receiver, where fetches for parts that no node had used it
up. It is now at the sender, which pays only for answers. On a link with 200 ms more delay
and 3% loss the answers were duplicates, because TCP was still retransmitting. Ignoring a
fetch unless the transport has dropped something cut duplicates from 11.5 MB to 0.7 MB of
280 MB, and did not measurably change delay.

Index fetches had no budget. When a site was lost under a million viewers, busy links let audio
expire in their queues and the edges sent 600,000 fetches a second, against 6,000 in a whole
clean run. Fetches now have a rate limit per peer, a tenth as high during a backlog. That run
could not be repeated, so the limit's effect at that size is not measured.

## After a partition

Audio came back 2.1 to 2.4 s after a 15 s partition ended. TCP delivers what was written
before the partition. The old entry made the stream look alive, so it waited 1.5 s for the
next one, and the old request made the relay send the video of the whole window. Both are
now judged by their age and not by their arrival.

## Failover

The transport lengthens its silence timeout to 1.2 s on a lossy or busy link. When a whole
site was lost, an edge could move to the site's second relay and wait for that timeout again.
It now chooses only a node that it has heard in the last 250 ms.

With 150,000 viewers on 42 saturated machines, the edge tier made 36,000 failovers and 16,000
lag switches in a minute, and shed video inside its sites. Busy nodes go quiet in turn, and each
change adds a cold start. A node now prefers a peer that has not failed lately, even if that is the
relay, ignores its own measurements while it waits for the CPU, and backs off from repeated lag
switches. This is tested in virtual time, and was not measured by itself at that scale.

## Rendition caps

A tighter cap stopped the excluded track at once, so its viewers had no video until the next
keyframe of a lower one: about 0.3 s a move. The track is now withdrawn from the viewers' choice
first and continues for 4.5 s, at the cost of carrying both for that time.

## CPU

On an edge with about 900 channels, handling items took 19% of the node's CPU, of which 7
points were the HTTP side's own work. Two walks over each stream's window, for bitrates and
for memory, took another 2.5%, and were replaced with running totals.

At full payload (60 channels, 3 regional nodes, 240 viewers), both hubs together take about 5% of
a regional node's CPU, and system calls 28%. On an edge, handling items takes 20%, of which chunk
assembly is 5 points. The rest of the path's cost is in the transport and the kernel.
