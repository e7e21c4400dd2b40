# LIVE-9: stock players drop frames with keyframes every 4 s

**Found by.** The runs in [stock-players.md](stock-players.md), and again by the player tester, a model.

**Symptom.** video.js shows 40 to 45% of the frames on a healthy link.

**Cause.** video.js removes buffered video up to the start of the playlist. The playlist lists 4 s, so that removes the keyframe of the interval that is playing.

**Still open.** No fix was attempted in this round. A playlist that keeps that keyframe listed would exceed the age limit of 6 s.

**Tests.** `TestVideoJSShowsTheHostWithKeyframesEveryFourSeconds` is an expected failure.
