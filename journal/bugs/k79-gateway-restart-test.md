# K79: the test of an encoder's restarts failed by chance

**Found by** CI, in `TestGatewayKeepsItsBacklogWhenTheEncoderRestarts`: the last entry had two renditions, although the last encoder had one. It then failed in 1 of 84 local runs.

**Cause.** The test was wrong. Its fifth encoder sent 600 ms and left while the gateway was offline. The gateway reconnects after a random delay. If that exceeded about 2 s, all of the clip was saved as backlog, and every entry was a hold. A hold keeps the tracks of the entry before it, and only live media changes them. No frame was lost in such a run.

**Fix.** The fifth encoder publishes in real time until the log has an entry with its live media. The assertions are unchanged.

**Check.** 32 of 32 runs pass. Without the call of `RemoveTracks`, which the last assertion is for, 3 of 3 fail.
