# Stock players

Only hls.js and ffmpeg had been tested. We ran hls.js 1.7.5, Shaka 5.3.8, video.js 8.24.1, Chromium 156's own player and gohlslib 2.4.3 with their defaults, and logged each request and each call on a `SourceBuffer`. With only the slate variant removed, they showed these shares of the host's frames in 20 s (one run each):

| Keyframes | hls.js | Shaka | video.js | Chromium | gohlslib |
|---|--:|--:|--:|--:|--:|
| 1 s | 100% | 32% | 100% | 100% | 50% |
| 2 s | 82% | 47% | 100% | error | 50% |
| 8.3 s | 52% | 19% | 31% | error | 50% |

The results also depend on the moment of the join. [edge-playlists.md](edge-playlists.md) has gohlslib.

## The slate variant

Its parts are too small to raise a bandwidth estimate, and padding had failed before. It is now listed only with `slate=1`, which the hls.js controller adds by itself, so existing pages keep their audio-only rung.

## Segment length

The obvious remedy for 2 s keyframes is a 2 s segment. We rejected it on paper. A segment is listed until it is 4.5 s old, so a complete one would be listed for 2.5 s less the pipeline's delay, and there would be none at times once that delay exceeds 0.5 s. ffmpeg reloads every 2 s plus its wait, and would skip segments. `TARGETDURATION` is also constant, and unknown when a show starts. With 1 s segments only a join is difficult.

## What each player needed

| Player | Symptom | Cause | Change |
|---|---|---|---|
| Shaka | 23 to 32% with 1 s keyframes | It took the hint after a segment's last part for a sixth part, and fetched it again as the next segment's first. Appending a keyframe twice discards the rest of its interval | A segment is complete with its last part. The cutter and the playlist share `EndsSegment`. This alone gave 100% |
| Shaka | Loses a segment without a keyframe | It calls `abort()` when a date and a timestamp diverge by 1 ms | The cutter holds the capture offset between keyframes. That was not enough: Shaka has preloaded the keyframe when it learns of the change, and showed 66 to 79% of an RTMP show. Errors under 30 ms are now not corrected. |
| Shaka | Loses its first interval | Our own mistake: we gave audio the date of its first sample. When that was earlier than the video's, Shaka appended the first segment again. We first blamed the moment of the join | One date for all tracks |
| Shaka | Requests the URL `undefined` and stops | Without `CLOSED-CAPTIONS` it probes segments for captions, the open one included | Our first fix for `NONE` was to omit the attribute. `CC1` is now always declared |
| hls.js | First picture after 3.6 s | It started in a segment without a keyframe, fetched it again between two parts, and so broke the next interval too | `EXT-X-START` in the multivariant playlist: 0.7 to 1.5 s |
| Chromium | 5 of 10 joins failed with 2 s keyframes | It takes the last three complete segments. If they are used up before playback starts, it reloads and stops unless there is a new one | The multivariant playlist waits until the third last has a keyframe |
| Chromium | Stops at a switch with 4 s keyframes | It switches at any segment, and cannot skip a gap of 2 s | It gets one rendition if two segments in a row lack a keyframe |
| video.js | Updates once a second | After a complete segment it repeats its last request, which the browser's cache answered | Those playlists have `max-age=0, s-maxage=1` |
| video.js | Stalls for 3 s after its first picture | It appends the initialization section again if the playlist changed between its first appends | The media playlist's `EXT-X-START` is three parts before a keyframe. One part was too few on a busy machine |
| video.js | Fetches one keyframe part in a loop | With an empty buffer it steps back from the second part to the first | That keyframe is at least 0.55 s from the end |
| video.js | Discards what it is playing | It removes video up to the start of the audio playlist, which was 10 ms after the keyframe | `EXTINF` is the same in all tracks. Shaka shifts audio by up to 10 ms at each segment to match |
| video.js | The same, from 2.2 s behind the end | The playlist then starts inside the interval that is playing | Pages join 0.8 to 1 s after a keyframe. Without that wait 3 of 9 joins lost over 40% |

## What failed

- **Starting every window at a keyframe.** It left two complete segments half of the time, which is too few for Chromium, and made video.js remove the interval that it was playing.
- **One start position for all.** hls.js must start just after a keyframe and video.js just before one. They read different tags, which we use.
- **Only timing the join.** video.js takes 50 to 400 ms to ask for its first playlist, and counts the open segment as complete.

## Steering

We expected `HOST` and `PARAMS` to be enough, and neither player failed over with them. Shaka consults its steering state only for a variant that is listed on two pathways, and cannot clone a relative URI. video.js changes pathway only after a successful load of the manifest, which is on the failed edge.

| Option | Verdict |
|---|---|
| `RELOAD-URI` on another edge | That edge would have to subscribe to the channel and judge the first one's health |
| List the other edges for every client | ffmpeg would open each of them |
| List them for scripts in pages, and the first again without a pathway | Chosen. video.js never excludes a variant that has none |

## Limits that remain

- With 2 s keyframes, Shaka and Chromium's player can lose a second at a change of rendition.
- A keyframe that ends a segment early, on a part boundary, is not known when the previous part is listed. Shaka then loses that interval. Intervals of whole seconds never do this.
- video.js discards a keyframe interval 3 s after its start, so it shows a part of each longer one.
- Chromium's player restarts at the newest segment after a pause of some seconds, and stops if that has no keyframe. We read this in its source and did not test it.

## A video error in our player

Any decode error ends a `MediaSource`. The player joined again, at the same keyframe and so at the same picture. It now moves its buffered audio to a new source, and withholds video until the next keyframe, then for 2 to 32 s after further errors.

The first version lost 0.6 s of audio at each error. The element ignored the seek to its old position, because nothing was seekable yet, and waited for the timeout that skips a hole. With `setLiveSeekableRange`, three errors cost 58 to 87 ms in all (three runs).

## Rules of the specification

A tester, a model, compared the playlists with the HLS draft and Apple's authoring rules.

**The start offset.** The media playlist's `EXT-X-START` took seven values in one show, which §6.2.1 forbids. A constant offset from the end was rejected on paper: video.js counts the open segment as complete, so the offset needs a timed join, which had failed above, or 2.5 s, which adds up to 1 s of delay. Serving the tag by `User-Agent` would give one URL two contents in a cache. The tag now needs `?start=1`, which only `index.m3u8` for a script in a page adds. Those scripts still get the deviation.

**Three target durations.** With a video lag of 0.8 s, playlists were 2.6 to 2.8 s long, because a segment was unlisted at 4.5 s of age. P2 allows 5 s. Raising the limit for all would use up the margin in every fault, so it rises only by the host's own delay, to at most 4.85 s, and only for a segment that the playlist needs. The same input now gives at least 3.00 s in 13 of 13 versions (one run). The first version took the newest entry's delay, and so also listed longer for an overloaded origin. It now takes the least delay of the listed entries. A longer lag still gives shorter playlists, since P2 comes first.

**Frame rate.** It comes from the SPS. Counting frames would need the video of every rendition at a join, which a cold edge does not have.
