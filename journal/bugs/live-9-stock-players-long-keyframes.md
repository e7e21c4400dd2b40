# LIVE-9: stock players drop frames with keyframes every 4 s

**Found by.** The runs in [stock-players.md](../stock-players.md), and again by the player tester, a model.

**Symptom.** video.js shows 40 to 45% of the frames on a healthy link.

**Cause.** video.js removes buffered video up to the start of the playlist. The playlist lists 4 s, so that removes the keyframe of the interval that is playing.

**Still open.** Keeping that keyframe listed would exceed the limit of 5 s: its interval ends at the playhead 5.3 s after its capture.

**Failed attempt.** video.js removes nothing within one target duration of its playhead. With `TARGETDURATION` 9 and the same 1 s segments it showed every frame, with keyframes every 4 and 8.3 s. But it also takes the open segment to last a whole target duration, so every seek to the live point went seconds beyond the media. With 4 and with 9, a pause of 6 s ended playback with a fatal error at the first try. That is worse, so the change was undone. With the present target duration of 1, the second of two pauses ended it too.

**Shaka has the same cause.** A trace of its `SourceBuffer` with keyframes every 8.3 s had one `remove` up to the playlist's start in each interval, 5.2 s after the keyframe. That empties the buffer.

**Second attempt.** A proxy made the playlists up to nine segments longer without listing media. Each cell is one run of 25 to 45 s.

| Older segments are | Shaka, 8.3 s: frames, delay | video.js, 4 s: frames, delay |
|---|---|---|
| Absent | 59%, 0.7 s | 78%, 0.7 s |
| Listed with `EXT-X-GAP` | 100%, 3.1 s | 100%, 0.7 s |
| Counted by an `EXT-X-SKIP` that the player has not asked for | 100%, 2.9 s | 100%, 0.8 s |

Neither was adopted. `EXT-X-GAP` changes a listed entry and lists it beyond 5 s, against P2. `EXT-X-SKIP` may count only segments that the player has seen on that rendition. The proxy had one viewer and knew them, and an edge does not. It would also leave URIs in the player that answer 410, and Shaka kept the delay of its join.

**A join between distant keyframes.** video.js stopped with a fatal error in four of four joins at 8.3 s. In the one that was traced, it had appended ten parts without a keyframe. Letting `index.m3u8` wait for the keyframe was not built: the edge cannot tell video.js from hls.js, whose audio would start up to 8 s later.

**Derived renditions.** Shaka did step down to one, in three of three runs at 320x180. Chromium's player stayed on the slate when its rendition ended, in two of two.

**Tests.** The expected failures are in `test/stock_player_long_keyframe_test.go`, `test/stock_player_limits_test.go` and `test/stock_player_interruption_test.go`.

## Two expected failures that passed

`TestHLSJSKeepsAudioThatArrivesOnceASecond` failed in 2 of 10 runs, with silences of 2.1 and 2.2 s, and `TestVideoJSStepsDownToADerivedRendition` in 4 of 10, on three cores with other work. Both bugs remain. Each test now repeats until a run fails, up to 25 and 10 times. At those rates, each passes less than once in a hundred.
