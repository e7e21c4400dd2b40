# Replication

Later changes are in [replica-history.md](replica-history.md) and [replica-load.md](replica-load.md).

## Problem

A part must be flushed in two regions before anyone hears of it, survive the loss of any
site, and have one content for ever. Failover must take about a second, and any disk may
come back old without a way to tell.

## Decisions

These were made by reasoning, and then checked by the simulation. Only the chosen option
of each was built.

**The origin flushes before it sends.** The usual design sends and flushes in parallel.
Then a follower's copy is undecided until another message says that the origin has
flushed, that knowledge must be made durable too, and a read after the origin's loss
needs a quorum round. With the flush first, every record on a follower is saved by
construction: direct save notices need no extra message, reads are local, and a failover
from a dead origin has nothing to propose again. The cost is one flush in series.

**No Raft library.** Raft has one ordered log, so audio would wait for video, and a
follower that was cut off would have to copy its backlog before it counts again. Here
only entries are ordered, and a follower may skip.

**No separate pre-vote.** A pre-vote costs a round trip of the failover. The candidate
instead promises its own epoch last, and a voter that hears the origin does not answer.
A failed campaign then changes nothing.

**Fences instead of incarnation numbers.** Process identities are random, so a delayed
message cannot tell which is newer. A restarted node raises both peers above any epoch
that its seat owned, and a peer cancels its own campaign when it answers a catch-up.

**A replacement is an empty disk under another name.** A joint configuration of four
nodes would break the rule that the origin and any one follower are a majority. A seat
changes its node instead, and the ordinary catch-up makes both retained replicas adopt the
new set. The stream has two voters for one round trip.

**A cold start begins a new generation.** The first plan was to merge and continue. But a
merge of two old disks with a lagging third looks exactly like a clean restart, and would
reuse indexes. The merge still runs, to keep the recording.

**New channels are recognised by a registry read.** Comparing the channel's creation time
with the process's uptime would make safety depend on clocks. Merging three empty replicas
would keep a channel from starting while one of them is down, which is when a new
generation is needed.

**Terms instead of hashes link a slot to its parent.** With hashes, an entry that a new
origin happens to write again with the same bytes would revive a fenced origin's video.

## What the simulation found

| Schedules until found | Finding | Fix |
|--:|---|---|
| 70 | A replica chose its 2-minute idle repair interval just before a show began, and lacked a part for that long | A saved slot or an election shortens the interval |
| 4,697 | **Two contents in one slot.** A node was replaced and then given its seat back, without hearing of either change. It voted as if it had never left | Every message carries the set's version, and counts only within one version of the receiver's |
| 2,015 | A crash that kept a later entry of a commit and lost an earlier one left a hole | The store drops the rest of a torn commit, and the simulated disk does the same |
| 6,738 | A false alarm: an entry was on disk as saved, but the crash came before its announcement | The checker treats a saved record on disk as announced, which is stricter |
| 158,191 | **A saved entry reported as absent.** Both retained replicas had adopted a new set only in memory. They restarted together with an older copy of the registry, and rejoined the replaced node | The version is flushed before a catch-up is answered. I had reasoned that peers always repeat it |
| 306,092, once takeovers had changed the schedules | **Video saved under another origin's entry.** An origin that had been replaced without knowing it fetched its successor's tentative entry by repair. That overwrote its own, and its late video took the new entry's term. The first release has this bug, and passed its million schedules | An origin steps down when it merges a record of a later epoch. My first fix checked every write, and crashed in the next long run: a new origin stepped down inside its own recovery |

The first version missed one of the 12 planted bugs in 3,000 schedules, a promise counted
from a voter's earlier process, and needed 2,357 for the unfenced epoch. Uniformly random
faults rarely fall into so small a window. A fault that delays a chosen type of message
while its sender loses its disk found them after 1,063 and 198.

Found by reading: retention moved its floor to the first slot that a replica held, so a
new replica would have skipped all of its repair.

## Handover

Four graceful restarts of regional nodes in 32 s, with 24 channels and 450 viewers at a
tenth of the payload, on an 8-core VM. Three alternating runs each:

| The origin votes for its successor | Longest audio gap | Viewer-seconds on hold |
|---|---|---|
| As soon as it is asked | 150, 118, 135 ms | 11.8, 12.0, 8.8 |
| Just after a part is saved | 71, 72, 73 ms | 11.6, 6.8, 10.6 |

I expected the second to remove the holds. The viewers' histories showed why it did not:
across a 115 ms round trip one part still arrives 270 to 300 ms later than those before
it, and every later part about 130 ms later, because the path is longer. The player's
margin now covers that. Voting right after the entry is appended would save up to a round
trip more, but leaves its video undecided at the old origin. It was not built.

The wait for a saved part introduced a bug. The successor gave up after 500 ms plus two
round trips, so on a link capped to audio the vote came too late, nobody was the origin,
and the channel was silent for 6.8 s. The simulation checks safety and eventual progress,
and could not see it. The successor now waits 5 s, and a voter checks on its candidate.

In the same scenario a handover lost 396 frames of the recording: the new origin read 30 s
of entries, and the host's backlog was older. The tail now reaches back to the first entry
whose video is not saved.

## Giving up on a quorum

A new generation first started after 1 s without a quorum, to keep the pause short. In a run
with 2,000 channels whose links were capped to audio, both followers were silent for that
long, 9 channels changed generation, and the run lost 52,855 frames. It now takes 20 s of
silence. The pause after two real failures is longer, which is outside the fault model.

An origin that could send but not receive kept its role for 2 s, because its followers
still heard it and it had nothing unsaved to time out on. Audio stopped for 2.1 to 2.5 s.
It now resigns after both have been silent for 0.3 s, and does not campaign while they are.

## Reads

An independent audit found two wrong answers. A scan took its range from any two replicas,
also from one on an empty disk, and returned a shortened recording. A node with an outdated
directory answered "absent" for a generation that it had not heard of. Both were in the
reader, which the simulation does not cover.

## Failover cost

A new origin asked for the hash of each video part of the last 30 s, and each answer read
and hashed the part: 14.9 ms for a full-ladder channel (`BenchmarkReadTail`). The store now
keeps sizes and hashes in memory, for 12 more bytes a part, and keeps segments open: 0.41 ms.

## The repeat at a new generation

A host resends unacknowledged frames, and the previous generation may have saved and shown
up to 0.6 s of them. No node can know how much: the replicas that know may be down.

| Option | Why not |
|---|---|
| The host discards what it sent to an earlier generation | Exact and 25 lines, but it loses up to 3 s that exist nowhere else, and needs every host to be upgraded |
| The new origin reads the old tail | Not available without a quorum, and a tentative entry on the survivor may or may not be saved |
| Edges or players drop by capture time | Each edge has seen a different end, and P3 is checked before any client's deduplication |

The chosen design saves everything and decides twice. Live, the resent frames are hold
entries, which costs viewers nothing they could have used, since they rejoin at the live
edge. An export sees both generations, and drops the overlap. Its first version compared
timestamps, and lost an audio frame in the test: a generation that starts with video alone
puts audio on a grid that is up to half a frame off, and drift adds 0.6. It now compares
frame numbers, and timestamps only for a part that was filled late.

The audit's allowance of one backward step for each generation is removed. It passed with
`two-sites` twice and `all-regionals` three times in one run.

## A follower's stalled disk

In `random-faults.yaml`, seed 16, a follower flushes in 1.9 s. At full size 87 of 100
channels lost video in some region, but only from 3 s into the fault. That delay was the
clue: the store's queue of 128 MiB is full after 3 s, and a follower reported a part to its
relays only once the store had accepted it. The relays then had to change route, which is
limited to a few channels a second. Raising that limit would have treated the symptom. The
follower now forwards on arrival, as "send early" always allowed.

| Full size, one run each | Audio-only viewer-seconds | Out of budget while healthy | Longest absence of video | Result |
|---|--:|--:|--:|---|
| 4edeb2b | 4,379 | 1,494 s | 4.9 s | fails P5 in two regions |
| 0a9c58a | 1,036 | 0 | 2.9 s | passes |

## An origin that is slow but not silent

Behind 2 Mbit/s with 3% loss an origin keeps saving, so nobody replaced it. A handover was
rejected: its three messages cross the slow link. The followers cannot decide either, since
they cannot tell a slow origin from a slow host uplink. The host can, because its standby
connections share its uplink and not the origin's link. It asks one standby, which gets
the vote of the third replica.

`test/audit` with `lossy-links` six times, `-channels 8 -bitrate 800000 -fault-duration 7s`:

| Build | Oldest arriving audio in each run | p99 |
|---|---|---|
| Before, on a busy shared machine | 2,146 and 1,793 ms | 1,553 and 1,456 ms |
| With the takeover and the publisher's change for lossy routes, on an 8-core VM | 1,516 and 1,412 ms | 1,000 and 838 ms |

The first version amplified an overload. In a run in which the emulator ran out of file
descriptors, every origin was late and idle standby connections looked free: 3,443 origin
changes for 2,000 channels in 75 s. A node now refuses while its own saves are late or its
link to the third replica has a queue.

It also moved shows for the wrong reason. When a region's links were capped on separate
machines, with the hosts inside, 45 of 67 shows moved out and their audio stopped for up to
4.3 s: the cap dropped packets without a visible queue, so the standby looked free. A host now
moves only if its own round trip to the origin has risen.

In an earlier run of that kind 816 frames were discarded. The likely cause, reproduced only in
a test: a follower lacked an entry that the capped link had dropped, and as the new origin it
ended its tail there. It now reads up to 150 missing entries from the other replicas.

An audit of 16 injections in a row then found shows that stayed on a capped origin. The time for
which a host keeps a new origin doubled after every takeover, so separate faults added up to 32 s.
It now doubles only if the new origin was never in time.

## A stale vote after a partition

Seed 13 failed in two of three scaled-down runs: when a 7 s partition ended, shows that had failed over
long before were silent for up to 6.5 s. A log of every election message showed three defects in a row.

1. TCP delivered a vote request from the start of the partition. The returning replica voted, which fenced the working origin.
2. The candidate had given up that campaign and ignored the vote, so each replica waited for another.
3. Two later campaigns crossed, and a repeated request of the earlier one ended the later one.

A replica now gives no vote to a peer that was silent 100 ms ago, a vote for an ended campaign starts a new
one, and a repeated request does not end a later campaign. Each has a test that fails without it; the scenario was
rerun only with all three. The simulation could not see this, because it requires progress only after the faults end.

## A relay without CPU

With a regional node limited to a quarter of a core (seed 18), its edges got every entry, each older than the last.
They probe only after 1 s without an entry, so audio stopped for up to 2.7 s. An edge now probes when most entries of
a relay are 250 ms late: 1.4 s in the next run. Judging each channel alone was rejected, because a slow origin would
then make every edge probe.

In seed 8 the same limit made the node see congestion on all its links, and so assume a shared bottleneck for a minute.
It then stayed with a slow replica during the next fault. Late audio now overrides that assumption once no link has
been congested for 5 s.

When an edge can hear its relay and not the reverse, it gets audio and no video until its subscription expires.
Video returned after up to 5.7 s of the permitted 6. The subscription of a silent peer now expires after 2.2 s: 3.2 s.

With a regional site capped, that site's own edges still got audio up to 2.2 s old, in 3 of 32 injections. An edge now
also probes after 450 ms without an entry if its relay's link has a queue. In two more runs of 16 injections on a busy
machine, one passed (1.8 s) and one failed at a single moment in which every host and edge stood still for 2 s.

## Which replica feeds a relay

`power-loss.yaml` on separate machines (8 cores for each regional site) kept P1 to P4 and failed P5 in Tokyo and Sydney.
Their relays took most channels from the nearest replica, a follower in Dallas and then one in Washington. A follower
is on nobody's path, so its loss excuses nothing, and it costs a keyframe interval of video. A relay now takes the
origin if that is at most 70 ms farther, and otherwise fails over to it. The next run passed. Always taking the origin
was rejected: a capped region would then send each channel five times. That run's first attempt also had 7 refused reads,
because the node was started late and took 4.7 s to scan its unsealed segments.

## The loss of a regional site under many channels

1,200 channels at 2% payload on six regional nodes, one of them killed silently, on one 32-core machine: no frame was
lost, and the longest audio gap was 1,049 ms. The profile of the node that took over showed what to fix.

| Finding | Change | Gain |
|---|---|---|
| One neighbor took all 200 origins: 1.5 to 2.2 cores, for good | Each follower is first for half of the channels | Each takes half; not profiled again |
| 0.29 of the 0.54 CPU-seconds that 200 new origins took went into encoding initialization sections, only to validate them | Saved configurations are not validated again | That share |
| With a long backlog, each resent frame scanned every open slot: 11% of an overloaded node | A frame knows its slot | Not measured by itself |
| Every replacement started at 20 s, and copies were limited only in bytes | Both have a rate | In the run above: at most 55 replacements a second, 6 MB/s of copies, and no visible CPU |

A first run with 2,000 channels lost 8 million frames. The emulator had run out of file descriptors.

## Handover to the nearest replica

`rolling-restart.yaml` at 0.3 scale, with six busy loops on its 8 cores, stalled at the restart of Sydney. The show had
moved to Dallas, 186 ms away, and not to Tokyo, 115 ms: the origin listed the host's standbys in the order of the
membership. With that fixed, no restart stalled a viewer. The run still had 1.0 viewer-second on hold, from one pause of
about 340 ms that hit unrelated regions at once. No margin that fits the delay budget covers every such pause.

## Invalid distribution messages

One overloaded run had counted 2,186, all on edges, and its logs were not kept. Its report showed that no part had
travelled in chunks, which left one cause in the code of that hour. A fetch took its cut from the last request to the
upstream node. Right after a route change there was none, so it asked a node of its own site for the saved form, which edges
do not keep. The run had 53,000 route changes. An unrelated commit, ad8c30e, had already removed the cause; a test now fails
with the old line. No fault run since has counted one.

## Full-size runs

Each ran once, alone on 22 cores, on main as it was at that moment. All passed, lost no frame and counted no invalid message.

| Run | Commit | Worst region's healthy p99 | Longest audio gap | Longest absence of video |
|---|---|--:|--:|--:|
| seed 1 | 2c5ebf2 | 875 ms | 363 ms | 767 ms |
| seed 2 | 5a0288d | 870 ms | 916 ms | 2,685 ms |
| seed 3 | 5a0288d | 880 ms | 679 ms | 2,178 ms |
| seed 4 | 0fdec93 | 835 ms | 338 ms | 934 ms |
| seed 5 | 9101b7f | 870 ms | 733 ms | 2,313 ms |
| seed 6 | a42ccdf | 925 ms | 747 ms | 2,133 ms |
| seed 7 | db190f6 | 845 ms | 1,089 ms | 1,955 ms |
| seed 8 | 9b0b280 | 895 ms | 499 ms | 1,773 ms |
| seed 9 | 9101b7f | 835 ms | 319 ms | 1,000 ms |
| seed 10 | f44e16d | 895 ms | 456 ms | 1,220 ms |
| seed 11 | 9101b7f | 920 ms | 588 ms | 1,108 ms |
| seed 12 | db190f6 | 930 ms | 589 ms | 1,400 ms |
| seed 13 | a42ccdf | 940 ms | 691 ms | 744 ms |
| seed 14 | f44e16d | 875 ms | 1,064 ms | 2,673 ms |
| seed 15 | db190f6 | 865 ms | 367 ms | 1,694 ms |
| seed 16 | 5a0288d | 870 ms | 1,047 ms | 2,829 ms |
| seed 17 | 0fdec93 | 1,040 ms | 91 ms | 1,050 ms |
| seed 18 | 9b0b280 | 835 ms | 1,740 ms | 4,313 ms |
| seed 19 | 2c5ebf2 | 850 ms | 283 ms | 865 ms |
| seed 20 | f44e16d | 870 ms | 1,329 ms | 3,418 ms |
| `old-disk` | 6100adb | 865 ms | 414 ms | 1,423 ms |
| `site-loss` | 0fdec93 | 845 ms | 295 ms | 526 ms |

Earlier full-size runs failed: seed 16 on 4edeb2b, seed 6 on 270a55f (8.1 s without video, under the old link controller), seed 18
once and seed 8 three times, for the causes above. To save time, some of them ran two at once. Those pairs stalled each other for up to
2 s: one of the failures of seed 8 had no other cause, and probably neither had the failure of `old-disk` beside it. Scaled to a quarter, the first release
had passed seeds 6, 8 and 18: a CPU limit and the store's queue do not scale with the load.
A first start of seed 4 was aborted before its first fault, to free the machine. `rolling-restart` ran at full size only
before the changes to elections and to the order of replicas.
