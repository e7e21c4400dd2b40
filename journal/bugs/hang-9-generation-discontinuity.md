# HANG-9: hls.js froze in a new generation

**Found by.** The edge tester, a model.

**Symptom.** After two replicas restarted, hls.js decoded 0 of 300 frames, and `DISCONTINUITY-SEQUENCE` could decrease.

**Cause.** A generation's timeline and its count of discontinuities both start at 0.

**Fix.** The number in the playlist includes the generation. hls.js then decoded 300 of 300 frames.

**Alternatives and limits.** video.js, which froze too, was not run again. The number wraps together with `MEDIA-SEQUENCE`.

**Cost.** For a channel beyond its first generation, old and new nodes state different numbers during an upgrade.

**Tests.** `TestNewGenerationIncreasesTheDiscontinuitySequence`.
