# A timestamp jump moved audio by up to half a frame

**Found by** a loosened test. `TestTimestampJumpInABacklogLosesNoFrame` had a limit of 33 ms in place of 2 ms, because program times were wrong by 2.001 ms.

**Cause.** At a jump the publisher leaves a margin of 50 ms after the latest frame. That moved the audio off the grid of the frames before it. The origin rounds audio to that grid, but not video. The test's input happened to give 2 ms; other positions of the jump gave up to 11 ms at 44.1 and 48 kHz, and 25 ms at 16 kHz.

**Fix.** The margin is a whole number of audio frames. In 30 cases the largest misalignment is now 2.3 ms, which is the rounding of RTMP's timestamps. The inserted gap can be one audio frame longer: 64 ms in place of 50 at 48 kHz, which `TestEachJumpOrPauseIsOneDiscontinuityOnAllTracks` now expects.

**A picture near a cut (WRONG-38).** A first picture after a jump that lay within 50 ms of a cut joined the entry before the discontinuity. Its program time was 43 to 64 ms late in 3 of 360 cases. It now ends that entry from 10 ms on, which is the shortest part, and none of the 360 is off by 17 ms (`TestFirstPictureAfterAJumpNearACutHasItsProgramTime`). That costs one short part.

**Tests.** `TestTimestampJumpKeepsAudioOnItsGrid`, and the limit of 2 ms in `TestTimestampJumpInABacklogLosesNoFrame`.
