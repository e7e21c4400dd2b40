# WRONG-7: a slow RTMP backlog was served as live

**Found by** the hosts tester, a model. After a stall of 12 s on an uplink of twice the bitrate, viewers got parts that were 10 s old as healthy.

**Cause.** RTMP has no capture times. The gateway took any delay that shrank by under 20% a second for a pause of the encoder, and moved its capture clock.

**Fix.** A delay is a backlog for 6 s after its first fall and after each further one of 250 ms, or if the connection is saturated: reads then wait inside messages and not between them. The clock moves for such a delay only once it has stayed within 250 ms for 10 s.

The first version counted any fall of 30 ms. A verifying tester, a model, showed that a path whose delay varies by 200 ms then kept a show on hold after a pause of its encoder. A second tester showed the same at 500 ms, so only a growth of over 1 s now starts another backlog.

**Cost.** On such a path a show can resume 6 s later after a pause than on a steady one, and 10 s later if the connection looks saturated. If it looks saturated and its delay varies by over 250 ms, the show stays on hold.

**Limit.** An uplink that exactly matches the bitrate looks like a pause. So does a growing delay if each read ends with a whole message, as it can behind a proxy. The gateway beside the encoder has neither problem.

**Tests.** `TestEncoderClockKeepsTheCaptureTimesOfASlowBacklog`, `TestGrowingDelayIsABacklogOnlyOnASaturatedConnection`, `TestPauseIsFollowedOnAPathWhoseDelayVaries`, `TestBusyTimeLeavesOutTheWaitBetweenMessages`.
