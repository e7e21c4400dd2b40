# WRONG-12: open GOPs, and a join at keyframe 0

The player tester, a model, found 228 of 1,800 frames with open GOPs, and no video early in a channel's first show.

**Cause.** Keyframes' differing composition offsets looked like a gap, and its filler reset the decoder. `video_from=0` was taken as absent.

**Fix.** Consecutive parts get no filler, and a start at a keyframe omits its leading frames: 1,796 frames in one run. The request distinguishes 0 from the default.

**A B-pyramid.** The clients tester, a model, later found that with x264's `open-gop=1:keyint=30:b-adapt=0` every join had a decode error and played only audio. ffmpeg's `trace_headers` confirmed the cause: the first P picture after each keyframe unmarks three reference pictures from before it, which a decoder that started there lacks.

| Option | Result |
|---|---|
| Make the keyframe an IDR picture | Not built. Every later slice of the show needs a new `frame_num` |
| Remove the commands that name pictures before the keyframe | 4 of 6 x264 settings decode. The other two fail with "number of reference frames exceeds max": ffmpeg makes up pictures for the gap in `frame_num` before the keyframe, and nothing removed them. One of the two had no pyramid |
| The same, and use the sliding window where no command is left | Chosen. All 6 give the pictures of an uninterrupted decoder, from every keyframe. So do 45 of 54 further settings. With 16 B-frames, the two of nine that were examined lack only the file's last picture |

Leading frames are now removed from every part, not only the first. A seek restarts the decoder too, so the player first appends that GOP again in the converted form.

**Cost.** A switch of rendition shows filler in place of the leading frames. Hardware decoders were not tested.

**Tests.** `player/test/{playout,random-access}.test.ts`, `TestViewerJoinsAtKeyframeZero` and `TestPlayerShowsOpenGOPsWithABPyramid`.

**A seek that precedes its keyframe.** One run of `TestPlayerShowsOpenGOPsWithABPyramid` had a decode error at the first P picture after a keyframe, just after the join, and 14 repetitions had none. By reading, a seek can target video that has not arrived, and the keyframe was then appended unconverted. It is now converted. A unit test failed first, but this was a wrong guess at the cause: the error came back.

**Filler after a P picture.** A trace of every append and seek caught that error in 1 of 121 joins. Each of ten traces had the same sequence. Video was cut off after a P picture whose B-frames had not arrived, and filler started at a presentation time before that picture's. The SourceBuffer then removes the picture. Chromium's decoder has already read it, and evidently continues with the first keyframe after its time, which skips the filler and the preroll. With closed GOPs that is a silent freeze of up to one keyframe interval. An open GOP is entered unconverted, and fails.

| Option | Result |
|---|---|
| Remove the stale commands from every GOP | Not built. It changes the reference lists of an uninterrupted decoder, and leaves the freeze |
| Start filler at the highest presentation time | Not built. The preroll and the B-frames after it have the same fault |
| Present no frame of a GOP before a frame of the previous one (`presentation-order.ts`) | Chosen. With filler forced once or twice a second, 0 of 96 joins had the error, against 6 of 64. None of 495 ordinary joins had it. LL-HLS with 7 B-frames showed 412 pictures, against 269 |
