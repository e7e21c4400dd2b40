# LIVE-39: viewers and edges kept the bitrates of a still picture

**Found by** the clients tester, a model. An encoder that declares no bitrates started with 15 s of a still picture, so its three renditions measured 9 to 17 kbit/s. When the picture moved, at 2,500, 1,200 and 400 kbit/s:

- Go LL-HLS viewers on 900 kbit/s had no video for 58 s and more, and the browser player for 20 s. `MaxBitrate` had no effect.
- An edge of 10 Mbit/s had admitted 60 viewers where 19 fit. Beside an idle site, it moved 2 of them after 25 s.
- After any failover or handover the bitrates never changed again: 2,500 kbit/s read 17 kbit/s 65 s later.

**Cause.** LL-HLS players learn bitrates only from the session, which they refreshed after 5 minutes, or 30 s in the browser. The origin's mean has a time constant of 10 s. A new origin took its predecessor's measurement for the host's declaration.

**Fix.** Both players refresh the session when their video exceeds 1.5 times its bitrate by the size of 2 s. The origin restarts its mean when the pictures between keyframes exceed 1.5 times that mean for about a second. A new origin takes the declaration from the host, and starts its mean at its predecessor's.

**Result.** The LL-HLS viewers lack video for 1.9 s, and the browser player for 1.6 s. The edge moves 21 viewers within 8 s of the rise, and no silence exceeds 1.9 s (one run each).

**Cost.** An LL-HLS viewer of a host that declares far too low a bitrate requests a session up to twice a second.

**Left.** Without a neighbour, the 60 viewers still compete for the link: silences of up to 8.3 s at the rise, and then almost no video. We tried to offer only audio to the share of push viewers that does not fit. Then 4 to 12 viewers had video, against 0 or 1, but silences stayed at 6.5 and 7.3 s, because the sockets had filled before the first new bitrate arrived. It was undone. A stock player reads `BANDWIDTH` once: hls.js that joined during the still picture stalled for 18 of 60 s on 900 kbit/s, and for 50 s with our controller.

**Tests.** `TestHLSViewerLearnsTheBitratesThatFollowAStillPicture`, its counterpart in `player/test/player.test.ts`, `TestBitrateIsMeasuredAcrossAFailoverUnlessTheHostDeclaresIt` and `TestMeasuredBitrateFollowsARiseWithinTwoSecondsAndIsSteadyOtherwise`.
