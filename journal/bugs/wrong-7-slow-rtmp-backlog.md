# WRONG-7: a slow RTMP backlog was served as live

**Found by** the hosts tester, a model. After a stall of 12 s on an uplink of twice the bitrate, viewers got parts that were 10 s old as healthy.

**Cause.** RTMP has no capture times. The gateway took any delay that shrank by under 20% a second for a pause of the encoder, and moved its capture clock.

**Fix.** A delay is a backlog for 6 s after its first fall and after each further one of 250 ms, or if the connection is saturated: reads then wait inside messages and not between them. The clock moves for such a delay only once it has stayed within 250 ms for 10 s.

The first version counted any fall of 30 ms. A verifying tester, a model, showed that a path whose delay varies by 200 ms then kept a show on hold after a pause of its encoder. A second tester showed the same at 500 ms, so only a growth of over 1 s now starts another backlog.

## A path with jitter stayed on hold

| Cause | Fix |
|---|---|
| A delay counted as constant only within 250 ms, which a larger jitter never met | The gateway compares the smallest delays of five equal blocks, without their saturated windows, at every block length from 2 to 60 s, with a tolerance of 3.2% of their distance. Any bounded jitter passes at some length, and a lasting trend at none |
| Each track's recorded delay rose by 1 ms a frame. The track with more frames then seemed to lag, and the delay seemed to shrink, by 45 ms a second at 2 fps | It rises with the media time |

On real processes, after a pause of 8 s, live audio resumed after:

| Jitter | Frame rate | Before | Now |
|--:|--:|--:|--:|
| None | 30 | 2.3 s | 2.3 s |
| 200 ms | 2 | Not within 41 s | 8.9 s |
| 500 ms | 30 | 8.8 s | 8.8 s |
| 1.5 s | 30 | Not within 41 s | 19 s |

**Failed attempts.** A verifying tester, a model, broke the first version twice. It counted saturated windows, so a backlog on an uplink that fluctuated around the bitrate was served 9 to 10 s old. A track that had stopped also stayed the reference for lags, so the delay seemed to shrink by 4%. Lags now keep their values while the leader is silent.

**Cost.** Such a path resumes later. A delay that falls by 250 ms in 5 s is the same input whether it is jitter or a backlog that drains at 5%. Resuming earlier would serve the backlog as live, so the show holds. Leaving out saturated windows adds up to 10 s in the test if the connection is saturated at the peaks of the jitter. The first version of `TestPauseIsFollowedWhateverTheJitterAndTheFrameRate` required a resumption on an always saturated connection, which is the wrong answer above. It now tests saturation at the peaks, with those 10 s more.

[Later changes](wrong-7-packet-pacing.md) shorten that wait, and detect a steady backlog.

**Tests.** `TestEncoderClockKeepsTheCaptureTimesOfASlowBacklog`, `TestGrowingDelayIsABacklogOnlyOnASaturatedConnection`, `TestPauseIsFollowedOnAPathWhoseDelayVaries`, `TestPauseIsFollowedWhateverTheJitterAndTheFrameRate`, `TestBacklogWithJitterOrFurtherStallsKeepsItsCaptureTimes`, `TestPauseIsFollowedAfterTheLeadingTrackHasStopped`, `TestBusyTimeLeavesOutTheWaitBetweenMessages`.
