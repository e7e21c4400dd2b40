# Pictures after a discarded keyframe were acknowledged, but not recorded

**Found by** the clients tester, a model. In 6 of 40 takeovers, the recording lacked up to 27 acknowledged pictures.

**Cause.** At a change of host, the origin discards the new host's frames from over 1 s before the end of the timeline. It saved the pictures after them, which cannot be decoded without their keyframe, so exports left them out.

**Fix.** Wherever the origin discards a picture that no part has, it discards the next ones up to a keyframe, and reports them with `Saved: false`. The limit of 1 s now allows for the rounding of timestamps, which could cost a keyframe interval.

**After a failover.** That state is not in the index, so the next origin saved the remaining pictures. Only the host knows every outcome, also across generations. At each Start, `client.Publisher` now discards the pictures between a discarded one and the next keyframe. This includes those that depend on a picture that its own backlog limit discarded.

**Rejected.** A new origin cannot infer the discard, because it may not know yet that a late part is saved. A flag in the entry would miss a failover before that entry is saved.

**Limit.** A publisher of an earlier release still sends those pictures, and the recording reports them as a `no_keyframe` gap.

**Tests.** `TestPicturesAfterADiscardedKeyframeAreNotAcknowledgedAsSaved` and `TestPicturesAfterADiscardedOneAreNotSentToTheNextOrigin`. In `TestPicturesAfterADiscardedKeyframeAreNotSavedByTheNextOrigin`, the simulated host now follows the same rule. `TestPicturesThatAnEarlierReleaseResendsAfterADiscardedKeyframeAreNotSaved` is an expected failure of LOSS-10, and shows the limit.
