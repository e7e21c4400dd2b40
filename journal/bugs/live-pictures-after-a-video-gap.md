# Live media that arrived in time was replaced by filler

**Found by** the encoders tester, a model, with inputs that model public bug reports.

**Causes.** A part without a picture gives the slate, and the pictures after a slate cannot be decoded until the next keyframe. The origin repeated a picture only for a second, never between B-frames, and never in a silent show without audio. A cut waited only 150 ms beyond its usual lag for audio.

**Fixes.** Each row is from one run on real processes.

| Input | Fix | Live before | Live after |
|---|---|--:|--:|
| Three static pauses of 1.4 s | After the second of repeats, 6 s of grey pictures that are no references, so decoding continues after them. The state still becomes `degraded` | 18 of 180 pictures | 180 |
| Four gaps of 0.6 s with B-frames | [Repeats between reordered pictures](wrong-12-reordered-low-frame-rate.md) | 103 of 228 pictures | 228 |
| A static pause of 4 s without audio | Repeat instead of holding while the host's pings arrive | Not recorded | 180 of 180 pictures |
| Three microphone switches of 300 ms | Wait 550 ms for audio that was present | 359 of 423 frames | 423 |

**Cost.** When audio really stops, video waits once. The first wait was 700 ms, with which 2 and 4 of 12 viewers stalled for 0.1 s at a mute of 1 and 4 s. With 550 ms none did, in one run. A grey picture has a byte for each macroblock: 144 kbit/s at 720p. A show without audio whose RTMP uplink stalls is `degraded` at first, and `reconnecting` only after 7 s.

**The pause at an audio gap.** At first the wait of 550 ms also held the media before the gap, so entries paused for 577 to 744 ms, by the gap's position in its part, and the limit of `TestGapInOneTrackDoesNotStopTheOther` rose to 700 ms. An entry that ends with the pending audio has no silence, and now does not wait. The limit is 400 ms again. Nine of ten positions give 367 to 400 ms. A gap that starts exactly at a cut gives 577 ms, and no rule avoids that: for 500 ms it is the same input as a microphone switch of 500 ms, and the next entry needs either that audio or silence in its position.

**Failed attempt.** The first fix repeated the last picture for 10 s. `TestFFmpegKeepsAudioWhileVideoIsLost` failed, and rightly: a stopped camera's picture misleads bidders. Weighted prediction would make a grey picture of a few bytes, but the Baseline profile lacks it. A picture that is static for over 7 s still needs a keyframe.

**Tests.** `TestPicturesAfterAGapAreLive`, `TestStaticPictureWithoutAudioIsLiveOnlyWhileItsHostIsConnected`, `TestAudioWhoseLagGrowsInStepsIsLive` and `TestOnlyMediaAfterTheStartOfAnAudioGapWaits`.
