# WRONG-7: a slow RTMP backlog was served as live

**Found by** the hosts tester, a model. After a stall of 12 s on an uplink of twice the bitrate, viewers got parts that were 10 s old as healthy.

**Cause.** RTMP has no capture times. The gateway took any delay that shrank by under 20% a second for a pause of the encoder, and moved its capture clock.

**Fix.** A delay is a backlog if it has shrunk in the last 5 s, or if the connection is saturated: reads then wait inside messages and not between them. The clock moves for such a delay only once it has been constant for 5 s.

**Limit.** An uplink that exactly matches the bitrate looks like a pause. So does a growing delay if each read ends with a whole message, as it can behind a proxy. The gateway beside the encoder has neither problem.

**Tests.** `TestEncoderClockKeepsTheCaptureTimesOfASlowBacklog`, `TestGrowingDelayIsABacklogOnlyOnASaturatedConnection`, `TestBusyTimeLeavesOutTheWaitBetweenMessages`.
