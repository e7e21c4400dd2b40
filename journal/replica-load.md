# Replication under overload

## Problem

Replication answered lateness with more traffic at audio priority, sent two copies of the audio through a cap of twice the audio, and repaired at a
fixed rate. On 20 machines, replacement after a site loss put up to 7% of viewers out of budget, and nothing moved work off a slow machine.

## The second copy of the audio

| Option | Why not |
|---|---|
| Always send the farther follower's copy as RedundantAudio | When that follower's region is the capped one, its copy is the only one that its viewers get, and it would wait behind video |
| Chain through the nearer follower whenever a link is congested | Adds a hop to a whole region's delay under a mild cap |
| **Chain only while both links shed lowest renditions** | Chosen |

Video is still offered on both links, which keeps both measured, so the rule needs no state and no dwell time.
The link repairs loss itself. A repeated entry is only for a follower that restarted or refused it, and goes as RedundantAudio.

## Background work

One share, from 1/8 to 1, scales reading, fetching, deferred parts and the start of replacements. It halves on event-loop lag or a disk backlog and grows on a timer.
It replaced a byte limit and a part limit. The link's spare capacity is used through a short Bulk queue for each peer. A rate for each peer was rejected:
with 18 peers, their increases add up on one CPU.

I also considered withholding live video from an overloaded follower. That removes the lag that makes relays leave it, and they would then starve. It was not built.

## A slow origin

Episode 6 of the cluster simulation gives one regional node a third of its CPU. Seed 6 with 100 channels:

| Build | Longest audio gap | Worst second, out of budget |
|---|--:|--:|
| Forced handover after the lag average has been over 100 ms for 0.7 s | 3.2 s | 10.6% |
| The lag also takes two late samples in a row at once, and 0.4 s suffices | 0.8 s | 0.4% |

I expected the vote of the slow node to be the delay, and forcing the handover changed nothing by itself. The lag average advanced once a sample, and a slow node
takes two samples a second. For the same reason the limit of 100 moves a second needs a burst of 100: with 20, a real node took 3 s for 40 origins.

On an 85% busy machine the slow node still needed 4 s to send its requests, and with 2,000 channels two simulated seeds had audio gaps of 2.4 and 2.8 s. A follower
now takes over by itself after 1 s of the origin's lag. Seed 16 then had a gap of 0.4 s, with fewer viewers. Origins also move off a slow disk, which no follower can see, so both rules stay.

## Bursts during replacement

On 22 machines with 2,000 channels, viewers lost video in bursts while replicas were replaced. Repair was not the load: its reads took 2% of a source's CPU, and the bursts
ended with the registry writes while copying went on.

| Finding | Change | Evidence |
|---|---|---|
| The only follower dropped video that waited for its entry when it adopted the new set | It keeps it | A test fails without it |
| A new replica dropped what arrived during its catch-up | It accepts it afterwards | A test |
| All peers saw 200 to 400 ms of queue towards one node at once | The reader and the hosts no longer wait for the service's lock | A suspicion: the queues were gone in the next run, but stalls remained |
| Each directory write stopped every reader | Records are read without a lock | A suspicion |

## A deep queue between the regions

Behind a 3 s queue an origin is not silent and answers its host in time, so its shows moved only after 7 to 8.7 s. The followers alone cannot decide: if the host shares the
bottleneck, a move adds all its video to it. The host now says that its path to a standby is free, and the standby checks its own queue to the origin. In one run of the audit the shows moved after 1.3 s,
and played audio was at most 1.7 s old. The link had changed too since the failing run.

## Fewer rules

Three detectors of a slow disk or slow saves became one average of overload, and the limits for takeovers and for overload share one bucket. The decisions
moved into the machine, so both simulations run them.
