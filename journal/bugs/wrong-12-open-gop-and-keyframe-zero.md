# WRONG-12: open GOPs, and a join at keyframe 0

The player tester, a model, found 228 of 1,800 frames with open GOPs, and no video early in a channel's first show.

**Cause.** Keyframes' differing composition offsets looked like a gap, and its filler reset the decoder. `video_from=0` was taken as absent.

**Fix.** Consecutive parts get no filler, and a start at a keyframe omits its leading frames: 1,796 frames in one run. The request distinguishes 0 from the default.

**Still open.** The clients tester, a model, later found that with x264's `open-gop=1:keyint=30:b-adapt=0` every join has a decode error and plays only audio. `b-pyramid=none` and closed GOPs play. The likely cause is a picture after the recovery point that unmarks a reference from before it, which Chromium rejects. A fix would rewrite slice headers, and was not attempted.

**Cost.** None known. Leading frames beyond the first part are not removed.

**Tests.** `player/test/playout.test.ts` and `TestViewerJoinsAtKeyframeZero`. `TestPlayerShowsOpenGOPsWithABPyramid` is an expected failure.
