# Transcoding as a stage that nothing waits for

[transcoding.md](../docs/reference/transcoding.md) describes the result. These are the decisions behind it.

## Where a derived part goes

An index entry names every track's part when it is cut, and the transcoder returns a picture about 15 ms after it got it.

| Option | Why not |
|---|---|
| The entry waits for the derived parts | The source and the audio would wait for a process at nice 19 |
| Derived frames go into a later entry | Tracks of one index would cover different times, which HLS and the viewers' switches rely on |
| A second stream with its own index | Every node, the recording and both players would need to join two streams |
| **The entry names the part by the source's frames, and the slot is filled when they return** | Chosen. Downstream it is a host's part that is late. If the process dies, the slot stays empty, so no URL has two contents |

The cost is that derived renditions have no chunks, about 170 ms for their viewers.

## How they appear

A discontinuity at each start and end would make every viewer of the source pay for another's slow link. They start with a segment instead. Only a change of their size needs a discontinuity, and the source has one then.

## How a transcoder starts between keyframes

Waiting for a keyframe costs up to 2 s of the target's 3 s, and 8.3 s with OBS's default. The origin keeps the source's pictures since the last keyframe. A new process decodes them without encoding, and encodes a keyframe at the next part. ffmpeg has no control channel for that, so each picture's action (keyframe, encode, only decode) is in the low digits of its timestamp, which `select` and `force_key_frames` read. That works in ffmpeg 5.1 and 9.0.

## Who decides

The first plan was a pure function called by the controller. A report, a round and a plan take about a second each, which leaves nothing of the 3 s. The count of underserved viewers therefore travels in the subscriptions, and each regional node applies the pure function, `transcoding.Allocate`, to its own cores. The origin asks itself first, and then its neighbours in the region: a picture took 3 ms on the origin and 10 ms on a neighbour at 320x180.

The price is that no one compares regions. A transcoder in another region would add a round trip of 60 ms or more to each part.

## The join target

One rendition of 1.5 Mbit/s, a viewer on 700 kbit/s, and no transcoder yet.

| State | Until a moving picture |
|---|--:|
| First version | 3.6 to 6.7 s |
| The edge switches only to a track that an entry has declared, and players take a new rendition at once | 2.2 to 2.4 s |

The two causes were fixed together, so neither has its own figure.

## Scarce cores

In `transcoding.yaml`, one run each, the time without a picture was 60,328 s with no transcoding, 20,354 s with the most popular channels first, and 20,158 s with `auto`. Ranking by underserved viewers for each core gained nothing measurable over popularity, and cannot on this input.

Every cohort draws its channel from one Zipf distribution with exponent 1, so underserved viewers are proportional to viewers. The rankings then differ only by cost: 0.098, 0.172 and 0.32 cores at 15, 30 and 60 fps. The 20 most popular channels all have 30 fps, and each of five regions has 0.38 cores, which fit two of them. The table is computed from those weights and costs, not run. It has the share of slow viewers whose channel gets no transcoder.

| Popularity | Most popular first | By gain for each core | The best choice in each region, by exhaustive search |
|---|--:|--:|--:|
| The scenario's | 31.5% | 31.5% | 31.5% |
| The same weights in 200 random orders, mean | 38.0% | 37.7% | 37.1% |
| Flat | 75.0% | 62.5% | 62.5% |

In the scenario both strategies choose channels 0 to 9, which is the optimum. The measured 33.4% and 33.7% are about two points above it, and that includes each transcoder's start. Pooling all regions' cores, with fractions of a transcoder allowed, would give 29.3%. The ranking by gain matters when popularity is flat, or when channels differ in their share of slow viewers. No scenario has either.

## Wrong guesses

- `index.m3u8` omitted a derived rendition that was absent from the newest entry. On one busy core the transcoder is often late, and hls.js, which reads that list once, then had only the host's rendition. It is now omitted only if absent from the whole window.
- The frame rate of a show's first half second was 28 for a source of 30, and reached `FRAME-RATE` through the SPS. The edge now states the source's.
- A factor of 1.5 in the measured bitrate replaced the transcoder. The bitrate follows the scene, so the factor is now 2.
- A recording took a host's later frames on a track for the continuation of the derived ones that it had carried before.
