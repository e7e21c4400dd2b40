# Pictures after a discarded keyframe were acknowledged, but not recorded

**Found by** the clients tester, a model. In 6 of 40 takeovers, the recording lacked up to 27 acknowledged pictures.

**Cause.** At a change of host, the origin discards the new host's frames from over 1 s before the end of the timeline. It saved the pictures after them, which cannot be decoded without their keyframe, so exports left them out.

**Fix.** Wherever the origin discards a picture that no part has, it discards the next ones up to a keyframe, and reports them with `Saved: false`. The limit of 1 s now allows for the rounding of timestamps, which could cost a keyframe interval.

**Open.** The state is not in the index. If the origin fails before that keyframe, its successor saves the remaining pictures, and the recording reports them as a `no_keyframe` gap.

**Test.** `TestPicturesAfterADiscardedKeyframeAreNotAcknowledgedAsSaved`. Expected to fail: `TestPicturesAfterADiscardedKeyframeAreNotSavedByTheNextOrigin`.
