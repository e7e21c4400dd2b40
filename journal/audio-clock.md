# Audio as the master clock

## Problem

The user's audio-only path drifted from video by hundreds of milliseconds, and viewers rejoined video out of sync. That happens when anything derives audio's position from a count of parts or samples. At 48 kHz a 200 ms part holds 9 or 10 AAC frames, 9.375 on average, so a count of 9 loses 8 ms a part.

## Decision

No stage and no player re-times audio. Both players read each part's position from its `tfdt` and `trun`, run their clock on the audio, and show video where its timestamps meet that clock.

The Go buffer first paired video with audio by part index, within one. That cannot show a misalignment above 200 ms at all, and audio and video edges differ by up to one AAC frame anyway. It now pairs by timestamp, and applies the keyframe's composition offset for streams with B-frames.

## Evidence

`ViewerOptions.DisableAudioClock` counts nine frames a part while on audio-only. It models the failure in the viewer: the nodes have no code that re-times audio, even for tests.

| Run | Largest misalignment |
|---|--:|
| `livedge bench scenarios/audio-drift.yaml` (15 s without video) | 1 ms |
| The same with `--disable-safeguard audio_clock` | 641 ms, in all 30 viewers |
| `go test ./client -run EightHours -v`: 8 h, 44.1 kHz, audio clock 150 ppm fast, 1,000 rejoins, a random placement cut about every 14 s | 14 ms |

The eight-hour run uses the real cutter, stages and playout buffer without I/O, and compares the capture times that are stamped into the frames. The 14 ms is the origin's correction of the drifting audio clock in whole 23 ms frames.

## In the browser

A media element stops when either track has no data, so missing video is replaced by filler frames that the player writes on the same timeline. Filler ends the decodable sequence until the next keyframe. Chromium keeps audio playing while video is briefly late, so the player waits 400 ms for a late part before it fills.

Chromium doubles the audio that it needs to resume after each underflow, and resets that on a seek. The first player waited 150 ms before it seeked: 3 of 5 throttled runs then had a 250 ms gap although the audio had arrived. It now seeks as soon as 230 ms is buffered.

## Eight hours in Chromium

A real cluster cannot run faster than its clock, and an origin refuses media at more than twice real time. `TestPlayerStaysAlignedInALongShow` therefore compresses what eight hours accumulate, for one page and one `MediaSource`:

| What accumulates | How the test gets it |
|---|---|
| Large timestamps | `testing.timeline_offset` starts the timeline at 8 h |
| 4.32 s of drift, from 150 ppm | An audio clock that is 3,000 ppm fast, for about half an hour |
| 1,000 rejoins | Three of four cut the video responses, and resume between keyframes. The fourth suspends the host's video |
| Placement moves | Another cut at every fifth rejoin |

The other browser tests take `currentTime` for the audio's position, which cannot show a renderer that counts samples. Here every 16th AAC frame is eight times as loud, and an audio worklet notes when it is heard. The test compares the capture time in each picture with that of the sound beside it. It does not cover a leak that needs eight hours of wall time.

Two runs of 1,000 rejoins gave a largest misalignment of 26 and 24 ms, and 32 and 35 ms for a first picture alone. Three and four rejoins were not measured, because a correction of the drift had removed the mark beside them. A third run was stopped when the player changed.
