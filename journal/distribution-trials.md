# Distribution: verdicts, leases and trials

`distribution.md` describes the first design. Its send-early rule, cuts, joins and index
handling remain. Its routing, shedding and repair were replaced as one piece.

## Problem

Each of 277,000 streams judged a shared link by itself, and guards, dwell times and overrides made
them act as one again. Most reactions to lateness sent more: a second audio source, a detour for
each site, fetches. Distribution ran a second allocator on a rate that replication also spent. Each
stream was maintained ten times and refreshed once a second. `capped-region-without-replica.yaml` had audio gaps of 7 to 18 s.

## Options

| Question | Options | Choice |
|---|---|---|
| How to learn that another route is better | (a) each node advertises its lateness and shed share, as in a distance vector; (b) probe with notices, as before; (c) carry the real media at a priority that yields | (c). An idle relay has nothing to advertise, and neither (a) nor (b) tells a cap on a regional site from a cap on its whole region: only bytes through the bottleneck do |
| How many streams move | a fixed rate; a window that grows with success | The window. One stream risks little under a shared cap, and four rounds move 256 |
| Second audio source | sheddable; absent | Absent. The link repairs loss. Losing the origin now pauses a remote relay's entries for 449 ms in the unit test instead of 280 ms, which is less than the takeover itself takes |
| Subscription state | refresh each channel; one lease with numbered deltas | The lease. A healthy pair of nodes exchanges two requests of under 12 bytes a second, whatever the channel count |
| Batch size | everything in a flush; one datagram | 1,200 bytes. A message completes only with all its datagrams, so at 3% loss a batch of ten records would be delayed 37% of the time. A full-size record ends its batch and is not copied |
| Parts from a follower | wait for the 1 ms save, as before; always early | Always early. It removes the estimate of the save delay and the timer for stalled disks, and costs a batched notice |

## What the simulation corrected

One run each of `livedge simulate` with 40 channels, on the link of that hour.

| Step | Finding |
|---|---|
| First version | A cap of twice the audio on Washington was offered 1.36 times its rate, and 38% of all viewers stayed out of budget, against 4% with the old code on the same link |
| Wrong guess: relays returned to the capped origin without proof of video | Fixing that changed nothing |
| No trials at all | 19 to 41% out of budget: relays do have to leave the capped origin, so that replication gets its outbound link |
| A trial's second relay pulled 6.5 s of audio through the cap in the Audio class. Now a trial stays a trial at every hop, and a node of the same site is tried only if the present one is slow itself | 1.2 times or less, and 4 to 8% |
| Trials under a cap on Sydney succeeded, because one small channel displaces others before its new link sees a queue. Links hold 30 to 150 ms of queue at a full bottleneck, and an idle link's round trip shows it. Now that blocks a trial | Out of budget in the cap's last 4 s: 6 to 9%, then 0 to 0.9%, with no route change |
| The same test relative to the primary's queue let trials through a cap on the edge site, where both paths have the queue | Half of the primary's queue counts as the same bottleneck |
| A trial succeeded at the end of a cap, while the primary only waited for a keyframe | Records say which shed tracks are resuming |

With real bitrates in `capped-region.yaml`, trials for video still drew 7 to 15 Mbit/s of a 19 Mbit/s cap
every few seconds. Their backoff had been expiring while the path was full. They now carry one
rendition without backfill, and fail when a queue appears. Out of budget went from 9.3% to 7.0%, with the link's changes of that hour too.
Even one trial unsettled the links at the onset, and the idle link's queue, sampled once a second, did not always show the cap. So a detour
for what the relay itself lacks is now tried only if that is the lowest rendition, for 2 s.
(At first that timer ran from the loss of any rendition, so a dip of one second still started detours in the pause between two queues.) The cost: behind a cap on a regional site's inbound links
alone, a channel that keeps its lowest rendition gets no higher one.

## What separate machines corrected

With 2,000 channels, regional nodes paused for 60 to 200 ms at each garbage collection. That
started up to 2,800 fetches and 1,100 route changes a second with no fault. A fetch for late video never helps, since the link is still
delivering it, so only a part that another has overtaken is fetched. A trial now needs its condition for 500 ms on the whole peer.
That delays the escape from a relay whose backlog grows, and its test still keeps audio under 1.5 s, with all streams woken when a budget grows.

A node with a third of its CPU looked healthy once its streams had left, got them back, and lost them again. Streams no longer return to a node whose lag has exceeded 25 ms.

Rows and slots are 6% of a relay's heap at 2% payload. Re-encoded index records were 30%, and are now freed once they are forwarded.

Two savings were too eager. Taking notices from other replicas only while the primary's are slow missed a follower whose disk
had stalled, since no notice came at all: 59 gaps in a short run, and none once a timer covers it. And waking every stream at each
directory change made every tick a full pass while replicas were replaced.

An audit with a 3 s buffer on a regional site's links found an edge that stayed for 3 s on its late relay. The channels that this site originated
were late on every route, and their trials took the one slot again and again: in 13 of 30 runs of a unit test, other channels moved late or never.
Now a stream whose trial ends waits a tick, a trial that delivers nothing does not count as a failure, and `lag` starts with eight. Ending such a trial
at the source's first answer was tried, and broke three other tests.

In a run of 1.5 million viewers, the ingress of a tenth of the edge machines became a queue of seconds, which the link took for a longer path.
Every route then looked free, and a trial won because its link had no backlog yet: edges made up to 5,300 `lag` moves and 3,300 withdrawals a second,
and a slow owner's siblings each took their own copy. A node now compares round trips with its own slow baseline. If the paths from all other sites are
long, it starts nothing and tells its site, and siblings pass over only an owner that says so. This is tested in virtual time.

## A cap of twice a reduced audio bitrate

`regional-degradation-without-replica.yaml` has 16 kbit/s of audio, so the cap is 800 bytes a part, and a record took about 735 on the wire.

| Build, shortened scenario | Longest audio gap in each run |
|---|---|
| `lag` trials between replicas in the Audio class, and every fetch for a record answered | 5.0 s in the whole scenario. 76 streams changed replica in 2 s, which only moved the queue |
| Such a trial only from a peer that lacks CPU; no answer for a record that the link still holds | 1.1 s with 400 channels, but 8.7 and 10.2 s with 200 and no route change to speak of |
| No separate notice and no origin state on such a link (7% fewer bytes), and a late hole skipped sooner | 1.1 and 1.9 s |
| The link stops sending 1.4 times its audio into a full buffer | 0.9 s |

The second row's cause was in the link: its floor for audio kept the buffer overflowing, so that some records needed four transmissions.

## A gap without a fault

`forced-moves.yaml` once had an unexplained gap, and its history was not kept. A random test of joins and moves found one in 200 seeds of the old
code, and moves were not its cause. If a video part reached a cold relay before its entries did, and before an edge asked for its track, it was never
forwarded: a request without a position got only later parts. The sender then ignored fetches for it, believing it in flight.
Whether that was the scenario's gap cannot be shown.

## Not achieved

The package is no shorter: about 4,800 lines against 4,400. Leases, batches and trials took what the guards and the allocator freed.
It has about 55 numeric constants against 99, and its largest type has about 30 methods against 102.
