# WRONG-7: a pause resumed late, and a steady backlog was served as live

**Found by** verifying testers, which are models. After a pause of an RTMP encoder, a path with jitter held for 9 s or more, which [the first fix](wrong-7-slow-rtmp-backlog.md) caused. A backlog on an uplink that matches the bitrate counted as a pause after 10 s.

**Cause.** The gateway judged a delay by its trend over seconds, which is the same for both causes in these cases.

**Fix.** It also measures what paces the packets within each second. Behind a queue, their intervals follow their sizes. Without one, they follow their timestamps. Two seconds of the latter, with a delay that is not falling, are a pause. The former, on a connection that is never idle, is a backlog however steady it is.

On real processes, after a pause of 8 s and with the jitter starting at its peak, live audio resumed after:

| Jitter | Frame rate | Before | Now |
|--:|--:|--:|--:|
| None | 30 | 2.3 s | 2.3 s |
| 200 ms | 2 | 8.9 s | 3.0 s |
| 500 ms | 30 | 8.8 s | 3.9 s |
| 1.5 s | 30 | 19 s | 5.0 s |

Four backlogs on uplinks of 0.99 to 1.02 times the bitrate now hold until the uplink recovers.

**Failed attempt.** With the sizes of messages, those four still played 32 s of old audio: TCP segments round the intervals of equal messages. The gateway counts the bytes that have arrived instead.

**Limit.** If packets arrive in fewer than eight batches a second, or neither pacing fits, only the trend decides, as before.

**Open, with no possible fix.** Let an uplink without spare capacity be silent for a time, and then never idle. Each later packet arrives once the bytes before it are sent, whenever it was encoded. An encoder that paused and one whose uplink stalled therefore deliver the same bytes at the same instants, and RTMP has no capture time. Any rule is wrong for one of them. The gateway holds if the delay varies or the sizes show a queue, and otherwise assumes a pause. A proxy that forwards whole messages hides the saturation in the same way. The gateway beside the encoder has neither problem.

**Tests.** `TestPauseOnAPathWithJitterIsFollowedOnceTheDelayStopsFalling`, `TestBacklogOnAnUplinkThatMatchesTheBitrateKeepsItsCaptureTimes`, `TestPauseIsFollowedOnAnUplinkWithLittleSpareCapacity`. Expected to fail: `TestPauseAndStallAreDistinguishedOnAnUplinkWithoutSpareCapacity`.

[Pings](../rtmp-pings.md) have since resolved this for encoders that answer them, and that test is an ordinary one.

**Further attempts at the two cases that remain.**

| Attempt | Result |
|---|---|
| Ping a connection that is never idle after a step of its delay | `TestPauseIsFollowedOnAConnectionThatIsNeverIdle` passes, and `TestEncoderWithUnsentMediaGetsNoPing` fails. Their connections are the same until the response, so any rule fails one. That ping [loses media](loss-44-source-protocols.md), which is worse than a hold |
| Ask the encoder's TCP, by keepalives or its round-trip time, which needs no answer from the encoder and resets nothing | Not built. Its kernel answers ahead of the send buffer, and a proxy answers in its stead, so the backlog in either is invisible |
