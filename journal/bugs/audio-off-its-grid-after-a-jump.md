# A timestamp jump moved audio by up to half a frame

**Found by** a loosened test. `TestTimestampJumpInABacklogLosesNoFrame` had a limit of 33 ms in place of 2 ms, because program times were wrong by 2.001 ms.

**Cause.** At a jump the publisher leaves a margin of 50 ms after the latest frame. That moved the audio off the grid of the frames before it. The origin rounds audio to that grid, but not video. The test's input happened to give 2 ms; other positions of the jump gave up to 11 ms at 44.1 and 48 kHz, and 25 ms at 16 kHz.

**Fix.** The margin is a whole number of audio frames. In 30 cases the largest misalignment is now 2.3 ms, which is the rounding of RTMP's timestamps. The inserted gap can be one audio frame longer: 64 ms in place of 50 at 48 kHz, which `TestEachJumpOrPauseIsOneDiscontinuityOnAllTracks` now expects.

**Left.** A first picture after a jump that lies within 50 ms of a cut joins the entry before the discontinuity. Its presentation time is right, and its program time is 46 ms late (1 of 30 cases).

**Tests.** `TestTimestampJumpKeepsAudioOnItsGrid`, and the limit of 2 ms in `TestTimestampJumpInABacklogLosesNoFrame`.
