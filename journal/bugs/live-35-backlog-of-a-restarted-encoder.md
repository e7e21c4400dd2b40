# LIVE-35: an earlier encoder's backlog took the uplink from the live video

**Found by** the clients tester, a model. A seller behind a gateway, on an uplink of 700 kbit/s, sent 1.5 Mbit/s for 25 s and restarted the encoder at 300 kbit/s. Viewers had no video for 87% and 98% of the next 40 s. The fix of [LOSS-40](loss-40-backlog-of-a-replaced-host.md) had introduced this.

**Cause.** Each encoder has its own publisher, and each publisher its own video window. Only a publisher's own sender puts live frames before backlog, so nothing ordered the two.

**Fix.** The gateway tells each earlier publisher its successor (`YieldTo`). While a live picture of the successor waits, the earlier one sends only audio.

| Option | Why not |
|---|---|
| Continue the earlier session if its publisher is connected | A restart during an outage still gives two publishers on one uplink |
| The origin withholds the replaced host's credit while live video is late | It cannot know whether the two share an uplink, and it would need a window of its own. It would also cover two pages or programs on one uplink, which still compete |

**Result.** One run of the tester's case: no sample without video.

**Cost.** A live stream that fills the uplink keeps the earlier video backlog waiting, as it does within one session.

**Test.** `TestVideoBacklogWaitsForTheLiveVideoOfTheSuccessor`.
