# LIVE-18, open: LL-HLS viewers choose badly among derived renditions

**Found by** the clients tester, a model. After the origin was killed, viewers whose links carry 400 kbit/s stayed on 120 for 32 to 66 s. A Go viewer with a `MaxBitrate` of 500 kbit/s stayed on 1.5 Mbit/s after a transcoder had started.

**Causes, by reading.** An absent rendition steps the ladder to audio, and the switch budget charges that step and the return. The Go viewer refreshes its session only every 5 minutes.

No fix was tried, and these two have no test.
