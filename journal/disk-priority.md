# Priority on the disk

## Problem

The media log was one first-in, first-out queue. On a machine whose disk was a little too slow, 96% of viewers had no video, although the lowest renditions are an eighth of the bytes, and 1.7 GB of backlog and repair went into the same queue.

## Decision

The queue has the order of the link: lowest renditions, each higher one, then backlog and repair.

| Question | Chosen | Rejected |
|---|---|---|
| Where the order lives | In one log's queue. Only the writes of one slot keep their order | A third log for low priorities: the kernel shares a disk evenly between writers, and a slot's writes would be in two files |
| A higher rendition that has waited 700 ms | It joins the backlog | First in, first out within its class: after the fault, live parts of the top rendition would wait until the whole backlog is written. Dropping it: the replica has been told that the write was accepted |
| A class that fits only in part | Four groups of channels, each live or shed as a whole. A group returns when the backlog's measured share of the disk has room for it and 15% more | Arrival order makes every channel's part late. A strict order of channels was built first: see below |
| The bound on memory | Each lower priority is refused a tenth of the queue earlier | One limit: the top rendition's backlog would fill it, and the disk would refuse renditions that it can keep up with |

With channels in a strict order and no shedding, `scenarios/slow-disks.yaml` failed. The spare throughput carried the top rendition of two or three of 18 channels, depending on the moment. Their viewers stepped up and lost their video: up to 7 of 216 were audio-only in 11 of the 20 seconds after the onset. With shedding, none was out of budget from 4 s after the onset to the end of the fault (one run each).

## The size of a commit

Priority alone is not enough. A commit of 4 MiB holds a disk of 8 MB/s for half a second, and the lowest rendition waits behind it on the origin and again on the follower.

- **A fixed time per commit**, from the measured throughput, fails on a disk with slow flushes and ample throughput. Every commit overruns, so the size falls to one part.
- **The minimum duration in a window**, as an estimate of the flush, drifts upward: a saturated disk makes no small commits.
- **Chosen:** after a slow commit, one minimal commit measures the fixed overhead, and the rest of the slow one gives the throughput. The limit grows by at most four times a commit, since cloud disks allow bursts.

The first two were rejected by reasoning and not built. `queue_test.go` runs the real writer in virtual time. With the disk at half the load, audio and the two lower renditions wait under 200 ms. With 50% more throughput than the load afterwards, the top rendition waits under 150 ms from 2 s on, while the backlog drains. Repair offered at four times the live load gets about the spare half of a disk, and live parts wait under 150 ms.
