# Cutting the timeline

## Problem

The origin must write an entry as soon as its audio is complete, yet the entry says for each rendition whether it is present and starts with a keyframe. On a mobile uplink a keyframe can arrive hundreds of milliseconds after its audio. Waiting delays audio. Not waiting marks the rendition absent, and viewers then get a slate until the next keyframe. After a failover, the new origin must also rebuild the unsaved video of entries that are already saved, byte for byte.

## Options

| Option | Why it was or was not chosen |
|---|---|
| Wait a fixed time for video, then mark it absent | Every uplink delay above the timeout costs a keyframe interval, and every one below it delays audio. Not built |
| Cut video separately from audio | Two timelines, and playlists that disagree. Not built |
| Send each video frame's header, about 20 bytes, on the audio connection | Chosen. The cut depends on one ordered stream, and video data fills slots that are already decided |

`OriginState` stores each track's frame range and the session's offset. It is at most 32 bytes for audio and three renditions in a 12 s show. Any origin builds the same part from the same range, and knows which frames a saved part acknowledges. A slot with no frames at the cut stays open for late ones by time. Its content can differ between origins, so it is acknowledged only if the saved hash matches.

The cutter predicts the next frame from three equal intervals, so it need not wait for the frame after the cut. With frames sent 100 ms after capture, the cut delay is at most 100 ms in the simulation, and was 91 ms for ffmpeg on a cluster.

## Legal parts for any input

No part may exceed 214 ms, or be under 182 ms inside a segment. Some inputs have no frame boundary in that range: 18 or 7.5 frames a second, and any video beside 32 kHz audio, whose parts hold at most 192 ms. Such a cut falls between two frames. The next part's first frame is decoded at the cut, and its composition offset restores its presentation time. A checker that ignored composition offsets reported this as a misalignment of one frame.

Audio stays on a grid of 1,024 samples. When the smoothed error against its timestamps passes 0.6 frames, one silent frame is inserted or one frame is skipped. The threshold exceeds half a frame so that corrections cannot alternate.

## Results

`go test ./internal/ingest/timeline` checks every entry and every frame of each run:

- 105 pairs of frame rate (10 to 120) and sample rate (16 to 96 kHz): no frame lost, late or more than 1/60 s from the others.
- Eight hours at 44.1 kHz with an audio clock 200 ppm fast and two failovers: every frame within 1/30 s of the others, and corrections in one direction only, within two frames of the expected count.
- 300 seeds of about 12 failovers each, half with an uplink stall: no frame lost or repeated.

24 behaviours of real encoders were published with ffmpeg 5.1 to a running cluster. The playlists kept every rule, MP3 was refused by name, and the other recordings decoded without an error. Their frame counts were those sent, apart from slate in gaps and up to two slate frames where one track ends before the other.

## What went wrong

- **Short parts moved audio off the timeline.** Every audio part has at least one frame, so a run of 10 ms parts put audio 153 ms ahead. The fuzzer found it in 8 s. A cut is now never more than a frame behind the audio.
- **An ended show gave a backlog the wrong age.** Ending a show after the reconnect window reset the session's mapping. A host that then returned started a new show with its old frames, under capture times clamped to be increasing. An edge would have served media 30 s old as live. The mapping now survives, and the backlog fills the hold entries. Found by reading, not in a run.
- **A starved rendition flickered.** It was present for one part whenever the host skipped to a keyframe. It now needs a second without delay.

## Waiting for a late track

A cut waited at most 700 ms for a track. Audio that was constantly 0.9 s late was therefore never live. It was not recorded either: its first frame matched no open slot, which closed all of them, and each later frame did the same.

| Option | Why it was or was not chosen |
|---|---|
| Raise the limit to 3 s | One late burst of video would teach the cutter to hold audio for 3 s at the next gap. Not built |
| The smallest lag of the last second | It is 0 for a track that arrives in batches of 1 s. Not built |
| The latest frame's lag, or a peak that has recurred in two windows of 1.5 s, plus the old 700 ms | Chosen. A constant lag is learned from one frame, and a single burst is forgotten when it ends |

The lag is in `OriginState`, in an optional end that older records lack. A new origin gets audio and video in the order in which they were written, and would otherwise cut the audio before the video. Sixty seeds with lags up to 2.5 s and a failover every 1.5 s on average keep every frame live. For an ordinary host the cut still precedes the end of its part.

## Parts without a picture

At 2 frames a second three of five parts have no picture. They were absent, so viewers got the slate, which ends decoding until the next keyframe.

| Option | Why it was or was not chosen |
|---|---|
| Parts without samples | Media Source Extensions treat a gap of two frame durations as a discontinuity, so each frame's duration must be known in advance. Every player would also need to accept an empty part. Not built |
| A sample with only filler data | ffmpeg's decoder reports a missing picture. Not built |
| The gateway adds pictures | Native hosts would not get them, and they would need frame numbers and acknowledgements. Not built |
| The origin writes a P picture with only skipped macroblocks | Chosen. It is not a reference, so the host's next picture decodes bit for bit as without it. It has its own PPS, which avoids a CABAC encoder |

Two such pictures in a row have the same picture order count, which H.264 forbids. ffmpeg and Chromium's software decoder accept it; hardware decoders are not tested. A repeat also covers the first second of any gap, because a drop from 30 to 2 frames a second cannot be told from a stop until the next frame.

The first version built the repeat at the cut. On a cluster, a 2 fps show still had 17 parts of slate: the picture's header had arrived and its data had not. The slot now waits for that data, as any video slot does. One case is left. If the origin fails after a picture is saved and before an entry holds its repeat, the new origin lacks its `frame_num`, and viewers get the slate until the next keyframe.

## Capture times

Shaka Player resets its decoder whenever the program time minus the decode time changes by 1 ms between segments, and then waits for a keyframe. The cutter therefore applies corrections of up to 100 ms only at a segment where every present track has a keyframe. That was not enough, because Shaka preloads that part, so errors under 30 ms are not corrected at all.

A run with hosts that were short of CPU skipped one audio frame, 6 s after a takeover. 2,000 seeds of repeated stalls and failovers lost none. One frame whose capture time is 2 s early does reproduce it: it was a break, and was then discarded as older than the timeline. A host gives such a time if it is descheduled between two readings of its clock. A step back now needs a second frame to confirm it. That this was the cause in the run is not confirmed.
