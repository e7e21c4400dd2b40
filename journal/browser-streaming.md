# Streaming frames into Media Source Extensions

**Problem.** The edge can send each frame by itself, but the browser player assumed parts of 200 ms, a buffer of 300 ms and exact durations. Nobody knew how little buffer Chromium needs.

## What Chromium needs

A page released x264 and AAC frames in real time into two SourceBuffers, with no network. Chromium 156 ran headless on four shared cores. Each figure is one or two runs of 18 s.

The feed was delayed by 15 ms each second until the element ran out. The table has the audio that was buffered ahead of `currentTime` just before that.

| Playback | Lead at the underrun |
|---|--:|
| Rate 1 | 63 to 78 ms |
| Rate 1, after a period at 1.05 | 76 to 93 ms |
| Rate 1.01 or 1.002, with time stretching | 113 to 142 ms |
| Rate 1.01 with `preservesPitch = false` | 80 to 100 ms |
| Rate 1.01, into Web Audio | 49 to 65 ms |

| Question | Result |
|---|---|
| Lowest steady delay from release to picture | 168 ms at 60 fps, 185 ms at 30 fps and 205 ms at 15 fps, without an underrun |
| A target below that | Catch-up at 1.03 to 1.08 underran 2 to 4 times in 12 s, and the delay was 290 to 320 ms |
| The start | The picture moves at about 245 ms, even if `play` is called with 100 ms buffered |
| Video that arrives 190 ms after its audio, with a lead of about 30 ms | No underrun. With a negative lead, 2 in 12 s |
| A decode time three frames after the last, whose duration was one | **All video up to the next keyframe is discarded**, and the element stops at the hole |
| The same with the frame decoded where the last one ends, and a longer composition offset | One buffered range, also across 233 ms |
| Decode times that vary by 45% of a frame | Play with and without that change |
| Two B-frames, one frame to an append | The same delay as without |
| Entering and leaving time stretching | Adds about 20 ms of delay each time: 287 ms for a target of 220 after six cycles. Resampling adds none |

**Chosen.** The target has 75 ms more for audio and 30 ms for video. A faster rate is used only with 45 ms more than it reads. A slower rate that lacks that lead becomes 0.5, which reads the least. A frame's decode time never leaves a gap.

| Rejected | Gain | Why not |
|---|---|---|
| Playing into Web Audio | A stable 90 ms | It needs a user gesture and takes over the element's output. Its own latency of 30 ms is not compensated in the picture |
| Resampling for catch-up | 30 ms while the rate is not 1 | 8% is more than a semitone |
| Slowing down for late video, as the Go viewer does | Not measured | Chromium keeps the last picture meanwhile, and half-speed audio is the greater fault |

**A wrong guess.** The tests listened to the element through Web Audio, which hides about 50 ms of the buffer that a real page needs. The streaming tests now count `waiting` events on the element's own output.

## Merging streams

Overlapping responses can carry one frame as a chunk and in a whole part. Audio is trimmed by its position. A video frame is identified by its presentation time, since the first frame of a part can have another decode time in its chunk. Frame numbers only go back to the edge.

Four mistakes came from rules that counted parts:

| Symptom | Cause | Fix |
|---|---|---|
| Video could never follow filler | Filler reached 170 ms ahead, more than the whole buffer | It stops growing while decodable video arrives in time |
| A grey frame at each step down by the edge | The old track had no stream for a moment, and a rewound part was dropped whole | The last picture stays, and a span is split at the last frame shown |
| Joins at 0.8 to 2.3 Mbit/s moved after 2.8 s at p95, from 1.7 s | Each audio chunk reset the ladder's confirmation of a slow transfer | One check for each part: 2.3 s |
| The same | Without a fixed reserve, a join waited for the live point | It starts up to 1.38 s behind, and catches up: 1.0 s |

## The cost of one response

When the last mile falls to 150 kbit/s, two responses and a delay of 720 ms gave no audio gap in 20 runs. Two responses with the short buffer gave 0 and 206 ms, in one run each. One response gives 467 to 676 ms in 20 runs, because the audio is behind video that the edge has already sent. That keeps the promise of 2 s, but `TestPlayerKeepsAudioOnSlowLink -measure` misses its target of 300 ms. An adapting response for video beside a separate one for audio should avoid it, for a second write at the edge. It was not built.

## Preload

A preload is an ordinary viewer whose playout has no element yet, so it needed no second code path. On 8 Mbit/s with a round trip of 80 ms and keyframes every 2 s, in 20 switches each:

| Version | Picture moves, p50 / p95, without | With a preload |
|---|--:|--:|
| Whole parts, the player's ladder | 880 / 1,315 ms | 110 / 138 ms |
| Chunks, the edge's ladder | 595 / 648 ms | 142 / 218 ms |

A second, playing element would also save the decoder's start, but doubles the decoding on a phone, and the page would have to swap elements. It was not built.

## Beside WebRTC

[docs/players.md](../docs/reference/players.md#beside-webrtc) has the last run. An earlier one had the player's own ladder, and whole parts for `saved`. The figures are the delay at p50 and p99, and the time in freezes.

| Loss | WebRTC | `immediate` | `saved`, whole parts |
|--:|---|---|---|
| 0 | 217 / 236 ms, 0.1 s | 270 / 336 ms | 470 / 553 ms |
| 1% | 149 / 150 ms | 290 / 357 ms | 466 / 782 ms |
| 3% | 105 / 139 ms, 2.8 s | 502 / 806 ms, 1.1 s | 972 / 1,006 ms |

WebRTC's delay does not follow the loss. Why it varies between runs was not traced. The kernel had no netem, so the two do not share one implementation of loss.

**A wrong first result.** With the synthetic host, WebRTC showed 296 of 900 frames at 1% loss and 97 at 3%, although every packet was retransmitted. With x264's stream it showed 278 of 300 at 1%. The synthetic frames end in filler NAL units, which is the probable cause. The comparison therefore runs a real encoder, with the wall time drawn into its picture.
