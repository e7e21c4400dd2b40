# WRONG-12: B-frames at a low frame rate give the slate

**Found by** the project's own tests, and again by the hosts tester, a model. With x264's defaults at 1 fps, 89 of 89 live parts were the slate.

**Cause.** Each part needs a picture, and the origin cannot insert a repeat between reordered pictures.

**Failed attempt.** The origin inserted its usual repeat after each reordered picture, for x264 at 2 fps with three B-frames. ffmpeg then showed only pictures 1, 5, 9 and 13, and no B-frame.

**Second attempt.** The origin followed the order counts since each IDR picture. It repeated the newest picture without a missing predecessor, by a modified reference list, and presented the repeat directly after that picture. It was tried on real processes with x264's pyramid of three B-frames, with the repeats close together and about 200 ms apart. The table has the share of 15 s in which playback, and so audio, was stalled, at 1, 2 and 4 fps, from one run each.

| Player | Without repeats | Close together | 200 ms apart | Pictures with repeats |
|---|---|---|---|---|
| Ours, Chromium | 0, 0, 0% | 0, 0, 0% | 0, 0, 0% | All, in order |
| Ours, Firefox | 0, 0, 0% | 0, 0, 0% | 1, 0, 0% | About half |
| hls.js, Chromium | 0, 0, 38% | 0, 13, 0% | 39, 0, 0% | Most |
| hls.js, Firefox | 0, 27, 30% | 95, 56, 0% | 0, 77, 0% | About half at 4 fps |

It was withdrawn, because it trades hls.js's audio for the picture. A B-frame that is no reference cannot be copied, nor can a picture from before an IDR picture. Their presentation times therefore leave holes in the buffer, which is the likely cause of the stalls. Filling those needs a transcoder.

**Fix.** An encoder's decode times are its presentation times in order, delayed. A gap in decode time therefore follows the picture whose presentation time is the last decode time, and no later picture precedes that one. The repeat takes the next order count after it and is presented in its own part, so the buffer has no holes. If the decoder has not kept that picture, the repeat copies the nearest reference picture, the later one on a tie.

hls.js still lost over 1 s of audio in 7 of 12 runs at 1 to 4 fps in Chromium, where our player had no silence. Below 5 fps, such parts are therefore marked for the push stream only, and stock players get the slate.

**Cost.** A repeat can show a neighbouring picture: at most two away with three B-frames, and four with eight. In the two frame intervals before an IDR picture it shows that picture early.

**Tests.** `TestReorderedVideoAtALowFrameRateIsLive`, and `TestRepeatsLeaveEveryPictureOfTheEncoderIntactAndInOrder`, which decodes ten x264 settings with ffmpeg.

**With repeats that leave no holes.** The players were tried again in Chromium at 1, 2 and 4 fps. The browser player showed 67 to 76 pictures and repeats in 15 s over push, with no silence. hls.js lost over 1 s of audio in 7 of 12 runs, and never started in two; without B-frames it lost at most 0.65 s in three. The edge therefore gives LL-HLS the slate for parts that are marked push-only. hls.js then had no silence in five of six runs of 8 s, and 0.9 s in one. `TestPlayerShowsBFramesAtALowFrameRate` and `TestHLSJSKeepsAudioWithBFramesAtALowFrameRate`.

**The limit, measured again.** With the push-only mark ignored, hls.js in Chromium got x264's pyramid of three B-frames, once with the watch page's settings and once with its defaults. Each cell is one run of 8 s on four cores that lost about a third of their time to the hypervisor.

| Frame rate | The page's settings | Defaults |
|---|---|---|
| 1 fps | Never started | Never started |
| 2 fps | Chromium's decoder failed at a picture that is no keyframe | No silence, 39 pictures |
| 4 fps | No silence, 36 pictures | No silence, 40 pictures |

At 1 fps a picture is presented up to 4 s after it is decoded, and a playlist spans at most 4 s, which probably leaves a stock player no position to start at. Two clean runs at 4 fps do not outweigh the earlier series, which lost audio there too, so the mark stays. A rendition without B-frames needs a transcoder.

**A third series**, with the mark ignored and audio interleaved every 50 ms, on two cores. Each row has two runs with the page's settings and two with hls.js's defaults.

| Frame rate | Longest silence in each run |
|---|---|
| 1 fps | 14.0, 6.1, 14.0 and 6.0 s |
| 2 fps | 0, 5.0, 0 and 0 s |
| 3 fps | 1.2, 0, 11.0 and 0 s |
| 4 fps | 0 in all four |

Without the mark, 7 of the 12 runs below 4 fps lost over 1 s of audio, so the slate remains the better result. Moving the limit from 5 to 4 fps would pass the expected-failure test, which uses 4 fps, and leave the bug as it is below that. It was not done.
