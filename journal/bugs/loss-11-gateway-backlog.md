# LOSS-11: the gateway dropped its backlog when the encoder stopped or restarted

**Found by** the hosts tester, a model. With 2 Mbit/s over an uplink of 0.8 Mbit/s, the recording lacked about 410 of 870 video frames after the encoder stopped, and about 540 after it restarted.

**Cause.** The gateway gave up 15 s after the encoder had left. A new RTMP connection started a new session, so the origin refused the one that had the backlog, and the gateway did not log that refusal.

**Fix.** The gateway sends until the backlog is saved or has expired. The next connection with the same channel and key takes over a publisher that still has a backlog, in the gateway and in a regional node. Its timestamps make a discontinuity in the same session.

Starting the new session only after the old backlog was rejected, because live audio would wait for old video. A restarted encoder may have fewer renditions, so a Config without data now removes a track. Finish without `end_show` leaves the empty slots of hold entries open for the next encoder.

**Cost.** An encoder that reconnects during a backlog waits 1 s. A node of an earlier release refuses the empty Config.

**Tests.** `TestGatewayKeepsItsBacklogUntilItExpires`, `TestGatewayKeepsItsBacklogWhenTheEncoderRestarts`.
