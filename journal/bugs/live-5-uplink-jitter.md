# LIVE-5: jitter on a host's uplink interrupted its live video (partly fixed)

**Found by** a tester, a model. The hosts fixer, a model, reproduced it with in-process nodes and the emulated last mile. With up to 500 ms of jitter each way and ample bandwidth, a 1.2 Mbit/s host's video was absent for 4 to 10 of 25 s in three runs. Release 5468474 lost 2 to 8 s. No hold entry was written.

**Cause.** The video window takes a rise of over 100 ms in the round trip for a queue. It sends nothing until the path has drained, which takes about a second there, and then restarts with a smaller size. A slow ping on the empty path raised the shortest round trip, but the next fast ping lowered it again, so the drains recurred. An origin waits only 1 s for a picture's data.

**Fix.** `uplinkWindow` keeps the round trip of that ping as the base, for as long as delays keep falling while all video is sent, and 10 s more. A drain of a window that was limiting the rate forgets it, since the uplink is then capped.

**Options**, in a throwaway model of one bottleneck with an unbounded queue, 40 seeds of 35 s each. The first two columns are the share of pictures that are 1 s late.

| Option | 200 ms of jitter | 500 ms | Audio's median delay on 600 kbit/s with 2% loss | On 250 kbit/s |
|---|--:|--:|--:|--:|
| Before | 2.3% | 17.3% | 228 ms | 280 ms |
| Measure the delivery rate over three round trips | 2.1% | 12.0% | 203 ms | 466 ms |
| Keep every slow ping after a drain for 10 s | 0.2% | 5.1% | 359 ms | 650 ms |
| The same, only after two slow ones | 0.9% | 7.2% | 256 ms | 309 ms |
| **Only if the window was not the limit, renewed by falling delays** | 0.1% | 3.8% | 243 ms | 352 ms |

**Result**, with in-process nodes and the emulated last mile: 1.2 Mbit/s, a round trip of 40 ms, and 25 s of each condition. Runs alternated on two shared cores.

| Uplink | Figure | Before | After |
|---|---|---|---|
| Jitter of 500 ms each way | Video absent | 4.8, 4.8, 5.8 and 8.6 s | 0, 1.6, 2.0 and 2.0 s |
| Jitter of 200 ms | The same | 0 in 4 runs | 0 in 4 runs |
| 600 kbit/s with 2% loss | p90 of the cut delay | 327 to 335 ms | 319 to 328 ms |
| 600 kbit/s with jitter of 200 ms | The same | 486 to 498 ms | 467 to 498 ms |
| 128 kbit/s | Largest cut delay | 1.8, 1.9, 2.1 and 2.7 s | 2.2, 2.5 and 2.9 s |

The last row may be a cost: the first ping after a collapse waits behind audio, and is taken for jitter until the next drain. The model's median there rose from 1.9 to 2.2 s, with the same maximum.

**Left open.** The first slow ping looks the same as the start of a cap, so one drain remains, and at 500 ms it can outlast the origin's 1 s. Ignoring that ping would delay the reaction to a real cap, in which audio [already misses its limit](live-5-uplink-cap.md). The browser package has only the inner window: its encoder skips pictures after 150 ms of waiting, and the change was not measured there.

**Tests.** `TestUplinkJitterWithoutACapDelaysVideoByUnderOneSecond` had 1.4 s at 200 ms and 3.7 s at 500 ms, and now has 0.3 and 0.5 s. `TestSlowPingAfterADrainCountsAsJitterOnlyIfTheWindowWasNotFull`.
