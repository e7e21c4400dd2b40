# CPU cost of ingest

## Target and method

One regional core should ingest, save and relay 100 full-ladder channels. The run is `livedge bench` with 100 channels at full payload whose origin is one node with `cpu_cores: 1`, two followers, and 100 viewers at one edge site. The figure is the origin process's CPU time over 8 s, from `/proc`, 25 s after the start. The log was on tmpfs. The machine is a shared 32-core AMD EPYC with a load of 34 to 51, and the versions ran alternately.

| Version | Cores, three runs | Reads per channel and second | Memory of the three replicas |
|---|---|---|---|
| One write for each frame | 0.886, 0.886, 0.907 | 201 to 208 | 3.8 to 3.9 GB |
| Hosts batch their writes | 0.882, 0.843, 0.863 | 140 to 151 | 3.8 to 3.9 GB |
| Frame buffers are reused, and parts are sized closely | 0.861, 0.854, 0.853 | 146 to 151 | 3.5 to 3.6 GB |

No run lost a frame or had a violation. That is about 117 channels for each core as an origin. The cost of being a follower for other regions' channels is not in it.

## Changes

- **Batching, about 3%.** The renditions' frames of one instant go in one write. Audio goes with the next video header, except the frame that is likely to complete a part. Deferring that one too would add about 21 ms to each cut, by calculation.
- **Buffer reuse, about 1%, which is within the noise, and 8% of memory.** Each video byte was allocated twice, as a frame and in its part. Parts also reserved a third more than they used, which the replicas' caches then held.

The guess was that wakeups dominated: with many threads, the scheduler took 28% of a profile. On one thread it takes 4%, so removing a quarter of the reads gained little.

## What remains

In the last version's profile, ingest is 39% of the process: 21% reading and decrypting, and 18% cutting, which includes the copy into the part and handing it to the replica. Links take 26%, and the log 12%. System calls are 37% across all of them. Each video byte is still copied three times after decryption: into the read buffer, the frame and the part. Copying is 9% of the whole profile, which bounds the gain from decrypting straight into the part.

## The floor

A throwaway program measured each unavoidable step alone on an 8-core AMD EPYC virtual machine, three times, with buffers
larger than the cache. The volumes are those of `regional-capacity.yaml`.

| Step | Cost | Volume a second | Cores |
|---|---|---|--:|
| `crypto/tls` over loopback, one end | 0.87–0.92 ns a byte | 53 MB from hosts, 107 MB sent to and received by followers, about 84 MB to edges | 0.31 |
| A small message, one end | 7 µs | 7,500 from hosts | 0.05 |
| XXH64 | 0.11–0.19 ns a byte | 160 MB | 0.02 |
| A write and `fdatasync` on ext4, of 5 kB or of 528 kB direct | 0.45–0.56 ms | up to 900 | 0.45 |
| **The tier** | | | **0.83** |

The origin of all 100 channels has a floor of 0.38 by the same method. One core for 100 channels with all three copies
would leave 0.17 cores for cutting, replication, distribution and the Go runtime, so that reading of the target is out
of reach on this hardware. Flushes cost so much here because each request to the virtual disk leaves the machine.

## The second round

Alternating runs on that machine, against the first release. [wake-ups.md](wake-ups.md) has the changes to threads and timers.

| | First release | Now |
|---|---|---|
| `regional-capacity.yaml`, the tier's cores | 2.10, 2.06, 2.11 | 1.75, 1.57, 1.68 |
| Its p99 delay | 725 ms each time | 775, 755, 765 ms |
| `regional-core.yaml`, the origin's cores | 0.76, 0.86, 0.84 | 0.75, 0.77, 0.79 |
| Its verdict | Three runs break P5 | Three runs pass |

The two versions differ in the players and edges too, and the cause of the higher p99 was not isolated. The runs of
`regional-core.yaml` alternated only in part.

The figure of 0.86 cores at the top of this page hid a failure. On ext4, with viewers in three regions, an origin limited to one core
fell behind for seconds at a time. Its relay assembled a second copy of every video part from the chunks that the
replica in the same process sent it, and hashed it again. The relay now shares the replica's bytes.

| `regional-core.yaml`, alternating | Origin's cores | Its memory | p99 delay | Violations |
|---|---|---|---|---|
| Copying | 0.74, 0.76 | 1.7, 1.8 GB | 1,285, 1,415 ms | 1, 5 |
| Sharing | 0.75, 0.77 | 1.1, 1.1 GB | 805, 770 ms | none |

I expected 8% less CPU from the profile, and the mean did not move. The likely gain is in the bursts: fewer fresh pages to fault in while the heap grows.

What is left is spread thinly. In the tier's profile, links are 27%, the part log 21%, ingest 20%, distribution 12% and
the scheduler 12%, and no function takes more than 7%.

| Considered | Finding |
|---|---|
| Overwriting zeroed blocks, so that a flush changes no metadata | 0.36–0.39 ms of CPU a commit against 0.48, and 0.30 with `O_DIRECT` and `O_DSYNC`: at most 0.1 cores. Not built, since it changes how a log ends after a crash |
| `fallocate` | 0.40–0.44 ms for the index log, and no clear gain for video |
| One thread for each node in `regional-capacity.yaml` | 1.88 cores against 1.82 |
