# LOSS-10: a break on a slow uplink discarded or misdated video

**Found by** a verifying tester, a model, on real processes with an uplink of 12 kB/s. A change of sample rate discarded 60 frames of video that lagged by 2 s, and the next 60 had no keyframe. After a timestamp jump of 100 s and a failover, a keyframe was saved with the jump as its composition offset.

**Causes.**

1. A break waits only for a track that is within its usual lag. `endMapping` closed the open slots of video that was further behind, and its frames were too old for new entries. A timestamp jump lost frames in the same way.
2. A keyframe that arrived between a new audio configuration and its first frame started the new format, even if it was 2 s behind the audio. A trace of real processes showed this after the first cause was fixed.
3. `deferBreak` shifts the decode times after a jump in a backlog. A new origin repeated that shift for late slots, but not for a slot whose entry names its frames.

**Fix.**

1. The video slots stay open across a break, until the track's first frame that does not fit them by decode time and capture time. A new origin keeps them open too if only the audio format changed.
2. A keyframe that lags does not start the new format.
3. `restoreBacklogShift` shifts a resent frame whose decode time does not fit its slot.

**Failed attempt.** Matching by decode time alone put frames into the wrong slots after a jump of 2 s in a backlog.

**Cost.** No format changes, and audio waits no longer than before.

**Tests.** `TestAudioFormatChangeThatOvertakesLaggingVideoLosesNoFrame`, `TestTimestampJumpThatOvertakesVideoLosesNoFrame`, `TestFailoverAfterAFormatChangeThatOvertakesVideoLosesNoFrame`, `TestLaggingKeyframeDoesNotStartTheNextAudioFormat`, `TestFailoverAfterAJumpInABacklogKeepsPresentationTimes`, `TestFailoverAfterAJumpThatOvertakesVideoKeepsItsParts`.

The cases that this left open are in [loss-10-breaks-with-a-lagging-track.md](loss-10-breaks-with-a-lagging-track.md).
