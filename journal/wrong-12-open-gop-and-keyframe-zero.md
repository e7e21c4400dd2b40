# WRONG-12: open GOPs, and a join at keyframe 0

The player tester, a model, found 228 of 1,800 frames with open GOPs, and no video early in a channel's first show.

**Cause.** Keyframes' differing composition offsets looked like a gap, and its filler reset the decoder. `video_from=0` was taken as absent.

**Fix.** Consecutive parts get no filler, and a start at a keyframe omits its leading frames: 1,796 frames in one run. The request distinguishes 0 from the default.

**Cost.** None known. Leading frames beyond the first part are not removed.

**Tests.** `player/test/playout.test.ts` and `TestViewerJoinsAtKeyframeZero`.
