# LOSS-5: a resend across an encoder restart was recorded twice

**Found by** the history tester, a model. When a gateway resent frames from before its encoder's restart to a new generation, the recording had 2 to 5 s twice, after a false `off_air` gap.

**Cause.** The export aligned a generation only with the last record of the previous one, whose timestamps were from after the restart.

**Fix.** It searches the earlier records of the session for the same mapping from timestamps to capture times, at the generation's start and again at each discontinuity.

**Test.** `TestResendAcrossAnEncoderRestartHasEachFrameOnce`.
