# What a replica knows after losses and changes

## Problem

Three faults were reproduced on the first release.

1. Drain a follower and kill the origin as the change starts: 21 s without a show, and a new generation. The new node needed both retained replicas.
2. Lose two disks, and let the host resend with one byte changed: 12 of 20 URLs got other content.
3. `backlog-lost-after-partition.yaml` lost 2,420 to 3,204 frames (3,190 in my run). The origin came back before its repair, and refused every resent part whose entry it lacked.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

### A seat is handed over

| Option | Why not |
|---|---|
| Joint consensus of four nodes | The origin and any one follower would no longer be a majority |
| The new node copies everything first, as a learner | Needs a third state in the registry, and the switch itself still needs both retained replicas |
| The old node alone hands over | It may roll back and rejoin the old set, which then has a second majority |
| **The old node and either retained one** | Chosen |

The old node's state stands for the seat only until a successor has used it. So each of the three marks its
answer as "first" for one catch-up only. Two such pairs intersect, and a second process of the new node falls back to both retained replicas.

Found by reading: a replica could answer, lose its disk and rejoin the old version before the other had heard of the new one.
The first release has this hole. A catch-up after a replacement now takes a second round, to the same processes.

Found by the new test: when the joining node died before it had asked anybody, a retained replica with a slow directory
skipped a version, restarted its catch-up and sealed the stream. Replicas now tell each other of a change.

### The catch-up lists the history

"Repaired" used to mean that both peers had been copied. If they had lost a part too, the replica then vouched for an empty slot.

| Option | Why not |
|---|---|
| Distrust everything older than a repair from an unrepaired peer | Two restarts within one long repair would abandon the backlog |
| Put the video's hash in the entry | Audio would wait for video |
| **Send runs of slots with the catch-up, and pass on those that are still missing** | Chosen |

An hour of a track without gaps is one run. Listing and checking 36,000 slots takes 0.7 ms (`BenchmarkCatchUpHistory`, on a busy machine).
The list also made a new replica useful at once: it can say "absent", and take part in the recovery of resent video, during its repair.
A damaged part is one more missing slot, so it ends as "lost" and no longer as "unknown" for ever.

### Two concurrent restarts seal the stream

They used to merge and recover tentative records. Two histories end in the same disks:

- a proposed X, b saved it, and b's disk rolled back;
- a proposed X alone, b and c saved Y, and both rolled back.

Recovering X is right in the first and gives a second content in the second. No local rule separates them, so nothing tentative
is decided any more. The price is a part that only the lost disk held as saved, if a second replica restarts before it is saved again.
The simulation's old rule, that one loss and any number of crashes lose no announced part, cannot hold together with
the new one. It now excuses exactly the slots that have no copy marked as saved after such an overlap. A backlog on disk
is also discarded by a restart of the whole cluster. It was never acknowledged, and a native host resends it to the next generation.

My first version dropped tentative slots from the list when it sealed. A retiring node that had accepted late then held the only copy of a part that
two replicas called absent: a few schedules in 10,000. A sealed replica now searches every node before it says "absent".

### An origin drops nothing

`Append` could refuse for five reasons, and the cutter never retries. Parts now wait in memory. For what does not fit, and for a tail that could not be read in time,
the origin has itself elected again, because a host resends everything unacknowledged to a new epoch. Waiting for the whole tail would have
delayed audio. Refusing the role while entries are missing would not cover a failover. With a truncated tail the cutter would put older frames
into its first open slot, so the origin ignores those slots until then. The scenario then lost 0 of 24,152 frames (one run, on a busy machine).

## The flaky tail test

`TestTailIncludesEntriesThatOnlyOtherReplicasHave` passed in over 1,000 runs of the first release: six processes on one core with the race detector,
with pauses of up to 0.4 s, beside other tests, and on a real disk. The cause is therefore not known. It sent one handover request, which a successor with a
slow disk refuses by design, and a sibling test did fail in a way that such a refusal explains. It now repeats the request.

Later, on two cores of a machine with a load of 150, several tests failed because the origin moved to another node while the test held the old one. That was the new rule for a
slow CPU, and the fixture now reports no lag. The old rule for a slow disk could do the same, which is the other candidate.

Twelve copies of the package's tests on four cores then failed 13 times in 24 runs. In 9, the origin had moved, which a pause of the process causes through the failure detector or the disk's lag. The fixture now calls only stopped nodes silent, and only disks with an injected fault slow. The other 4 were a fault of the product: a replica sent its host to the previous origin while that node was still catching up. A node that answers so no longer counts as the origin.
