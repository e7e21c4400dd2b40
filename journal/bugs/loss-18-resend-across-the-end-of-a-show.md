# LOSS-18: a recording lacked acknowledged frames after a long outage and a new generation

**Found by** the history tester, a model. A host's outage exceeded `reconnect_window`, and all replicas restarted while its backlog drained. Recordings lacked up to a keyframe interval of saved video and some audio, repeated or reordered other frames, and had bids 0.4 s from their audio.

**Cause.** The first generation ends the show and starts another, whereas the second has the same frames as one continuous run. The export removed the time off air before it overlaid the generations, so no single shift fitted both shows. It also compared no frames across that point.

**Fix.** The export first lays out all records with the time off air. It then fills or removes only the time that no generation covers. A pause of the host at a change of generation, which was an unreported hole in the timestamps, is now a gap too.

The new test also showed a slate of 0.2 s before a keyframe although no picture was missing, at 2 frames a second. The export measured the frame rate from the start of a part, and the part had earlier pictures. `TestKeyframeAfterDelayedPicturesLeavesNoGap` shows it.

**Cost.** A file that has such a point gets other bytes and another checksum than in the previous release. The checksums of parts are the same.

**Tests.** `TestResendAcrossTheEndOfAShowHasEachFrameOnce` fails for all its 30 seeds without the fix, and so does `TestPauseAtANewGenerationIsAGap`. In the tester's case, 10 of 24 recordings lacked frames before the fix and none after it, in one run each.
