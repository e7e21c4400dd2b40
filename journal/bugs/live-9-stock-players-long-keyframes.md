# LIVE-9: stock players drop frames with keyframes every 4 s

**Found by.** The runs in [stock-players.md](../stock-players.md), and again by the player tester, a model.

**Symptom.** video.js shows 40 to 45% of the frames on a healthy link.

**Cause.** video.js removes buffered video up to the start of the playlist. The playlist lists 4 s, so that removes the keyframe of the interval that is playing.

**Still open.** Keeping that keyframe listed would exceed the limit of 5 s: its interval ends at the playhead 5.3 s after its capture.

**Failed attempt.** video.js removes nothing within one target duration of its playhead. With `TARGETDURATION` 9 and the same 1 s segments it showed every frame, with keyframes every 4 and 8.3 s. But it also takes the open segment to last a whole target duration, so every seek to the live point went seconds beyond the media. With 4 and with 9, a pause of 6 s ended playback with a fatal error at the first try. That is worse, so the change was undone. With the present target duration of 1, the second of two pauses ended it too.

**Tests.** `TestVideoJSShowsTheHostWithKeyframesEveryFourSeconds` and `TestVideoJSContinuesAfterPausesOfSixSeconds` are expected failures.
