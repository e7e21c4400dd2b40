# LIVE-5: jitter on a host's uplink interrupts its live video (open)

**Found by** a tester, a model. The hosts fixer, a model, reproduced it with in-process nodes and the emulated last mile. With up to 500 ms of jitter each way and ample bandwidth, a 1.2 Mbit/s host's video was absent for 4 to 10 of 25 s in three runs. Release 5468474 lost 2 to 8 s. No hold entry was written.

**Cause.** The video window takes a rise of over 100 ms in the round trip for a queue. It sends nothing until the path has drained, which takes about a second there, and then restarts with a smaller size. An origin waits only 1 s for a picture's data.

**Not attempted.** Ignoring such pings would also delay the reaction to a real cap, in which audio [already misses its limit](live-5-uplink-cap.md).

**Test.** Expected to fail: `TestUplinkJitterWithoutACapDelaysVideoByUnderOneSecond`.
