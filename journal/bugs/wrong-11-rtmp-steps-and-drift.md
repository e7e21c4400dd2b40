# WRONG-11: RTMP timestamp steps and drift misaligned the tracks

**Found by** the hosts tester, a model. A step of 0.5 s on one track stayed for the rest of the show. Audio that drifted by 9% with 9 ms of jitter was up to 180 ms off.

**Cause.** Only forward steps over 1 s were repaired. Jitter made the gateway count samples, and it compared that count with the timestamps once a second.

**Fix.** A regular track has stepped if it is 100 ms ahead of both real time and the other tracks' progress, which tells a step from dropped frames inside a burst. Four separately stamped frames on one side of the sample count correct it at once, which leaves 42 ms in the same case. A first attempt measured that run in time, and inserted silence into bursts with jitter.

**Tests.** `TestTracksStayAlignedWhenOneTracksTimestampsAreWrong`, `TestAudioWithDriftAndJitterFollowsItsTimestamps`.
