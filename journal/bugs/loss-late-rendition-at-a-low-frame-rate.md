# A late rendition displaced pictures at a low frame rate

**Found by** the fixer of [LOSS-30](loss-30-fifth-rendition.md), a model, while reading the router.

**Symptom.** With two renditions at 1 fps, of which the larger starts late, 3 of 15 start times lost pictures of the smaller one. With coinciding keyframes, the two never took their ranks.

**Cause.** A source counted as stopped once the others were 0.5 s ahead of it. Its track was then free, and no frame waited for it.

**Fix.** A source keeps its track for three more of its own frame intervals, and the others wait for 0.5 s from when its next frame is due.

**Cost.** During a handover, a slow source that stops delays the others once, until their next frame.

**A longer pause.** A source that paused while a larger one started lost its track too, and 15 pictures from its return until its next keyframe. Keeping the track for it would leave `v0` empty for good if it has really stopped. It is now recorded on an unused track from its earlier keyframe on. Five renditions leave none, so there a source keeps a track however long it pauses.

**Tests.** `TestLateRenditionDisplacesNoPictureAtALowFrameRate` and `TestRenditionThatPausesWhileALargerOneStartsLosesNoPicture`.
