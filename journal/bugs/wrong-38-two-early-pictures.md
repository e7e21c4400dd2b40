# WRONG-38: two early pictures move the video by 105 ms

**Found by** `TestShortRunsOfWrongTimestampsChangeNothing` at the seed 20004155, in one of 25 runs of 150 draws. **Open.**

At 15 fps, without an uplink and with audio that lags by 1 s, two consecutive pictures are stamped 44 and 105 ms early. The video then stays 105 ms early. After 2 s there is a discontinuity, after which the audio discards frames and follows it.

**Cause,** from a trace and the code. Both timestamps still rise, so the clock takes them. The next correct one is then 105 ms ahead, which exceeds `maxUnsupportedGap`, and is taken for a step. The discontinuity was not traced.

**No fix was built.** A larger limit would only move the failure, and would let larger wrong timestamps pass as gaps.

**Test.** The expected failure `TestWrongVideoTimestampsCauseNoDiscontinuityWhileAudioLags`.
