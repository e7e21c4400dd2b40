# An audio-only show lost its backlog at a change of origin

**Found by** a model that read the code, and shown on a cluster by the history tester, a model. With `reconnect_window: 2m`, a host outage of 60 s and a handover, 30 s of frames were not saved.

**Cause.** A new origin read more than the last 30 s of entries only for unsaved video of the last entry's renditions.

**Fix.** It also goes back until 30 s of entries precede the first open slot of any track, within the same five minutes and the same timeout.

**Cost.** A failover after such entries reads more of them.

**Test.** `TestTailOfAnAudioShowIncludesAllItsHoldEntries`.
