# WRONG-13: an audio part had other bytes at the edge than in the API

**Found by.** The storage and history testers, both models.

**Symptom.** After a host's stall, edges had served silence under indexes for which the API later had the host's audio.

**Cause.** The edge presented its filler as the cacheable, canonical part.

**Fix.** Silence has `Livedge-Fallback: silence` and `no-store`, as the slate does. On a push stream the entry marks the track as not present.

**Alternatives and limits.** **Still open:** the bytes differ, because live audio cannot wait, and dropping the late audio would lose it from the recording. A separate URL for silence would break players that build audio URLs themselves.

**Cost.** Silence is not cached.

**Tests.** `TestSilenceIsMarkedAsAFallback`. `TestCanonicalAudioURLNeverGivesSilence` is an expected failure.
