# Two audio frames overlapped after a discontinuity with only surplus frames

**Found by** `TestInvariantsHoldForAnyTimestamps` at the seed 8297, which CI does not use. The test was right: two audio frames were 0.1 ms apart.

**Cause.** At a discontinuity the audio grid restarts no earlier than the end of the latest frame. It took a position of 0 to mean that there was no such frame. The position is also 0 if every frame since the previous restart was surplus. That takes audio timestamps that stop or fall, and two discontinuities in a row.

**Fix.** The grid records whether it has started. Before the fix the property failed at its 413th draw from the seed 5. After it, 30,000 draws pass.

**Cost.** None.

**Test.** `TestAudioDoesNotOverlapAfterADiscontinuityWithOnlySurplusFrames` has the reduced input.
