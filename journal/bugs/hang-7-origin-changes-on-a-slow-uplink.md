# HANG-7: an uplink of twice the audio rate gave silence and ended the show

**Found by** the clients tester, a model. With a cap of 128 kbit/s toward each regional node, viewers had silence for all 45 s, and the show ended while the host was sending.

| Cause | Fix |
|---|---|
| Each new origin got a video window of 256 KiB, 16 s at that rate. Audio stayed late, which changed the origin again | After two changes in a row with late audio, video waits for the audio backlog and starts with the smallest window |
| A new origin counted the reconnect window from the last entry that was no hold | It also counts hold entries during which a backlog advanced |

The second cause was found by reading. The longest silence fell from 43.5 s to 2.4 and 2.5 s at 128 kbit/s. At 150 kbit/s it is 0.7 and 1.0 s, where the tester had 8.5 and 23 s.

**Cost.** After two such changes, the window needs about five pings, 1.25 s, to reach 64 KiB.

**Open.** 2.5 s is still above the limit of P4. Video that is in flight when the cap starts shares the uplink with audio, and audio is sent only in order.

**Tests.** `TestSecondLateOriginStartsWithTheSmallestVideoWindow`, `TestFailoverDoesNotEndAShowWhoseBacklogIsArriving`.

The remaining silence is part of LIVE-5. Expected to fail: `TestUplinkCapOfTwiceTheAudioRateInterruptsAudioForAtMostTwoSeconds`. In five runs, the origin changed three times, and `CutDelay` rose by 2.6 to 3.2 s from one entry to the next. The test passes with a cap of 300 kbit/s.
