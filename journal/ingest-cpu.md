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
