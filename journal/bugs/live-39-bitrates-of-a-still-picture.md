# LIVE-39: viewers and edges kept the bitrates of a still picture

**Found by** the clients tester, a model. An encoder that declares no bitrates started with 15 s of a still picture, so its three renditions measured 9 to 17 kbit/s. When the picture moved, at 2,500, 1,200 and 400 kbit/s:

- Go LL-HLS viewers on 900 kbit/s had no video for 58 s and more, and the browser player for 20 s. `MaxBitrate` had no effect.
- An edge of 10 Mbit/s had admitted 60 viewers where 19 fit. Beside an idle site, it moved 2 of them after 25 s.
- After any failover or handover the bitrates never changed again: 2,500 kbit/s read 17 kbit/s 65 s later.

**Cause.** LL-HLS players learn bitrates only from the session, which they refreshed after 5 minutes, or 30 s in the browser. The origin's mean has a time constant of 10 s. A new origin took its predecessor's measurement for the host's declaration.

**Fix.** Both players refresh the session when their video exceeds 1.5 times its bitrate by the size of 2 s. The origin restarts its mean when the pictures between keyframes exceed 1.5 times that mean for about a second. A new origin takes the declaration from the host, and starts its mean at its predecessor's.

**Result.** The LL-HLS viewers lack video for 1.9 s, and the browser player for 1.6 s. The edge moves 21 viewers within 8 s of the rise, and no silence exceeds 1.9 s (one run each).

**Cost.** An LL-HLS viewer of a host that declares far too low a bitrate requests a session up to twice a second.

**Left.** Without a neighbour, the 60 viewers still compete for the link: silences of up to 8.3 s at the rise, and then almost no video. We tried to offer only audio to the share of push viewers that does not fit. Then 4 to 12 viewers had video, against 0 or 1, but silences stayed at 6.5 and 7.3 s, because the sockets had filled before the first new bitrate arrived. It was undone. We saw no second way that is safe: admitting by a minimum bitrate would refuse viewers of a show that really is a slide. `TestViewersAdmittedDuringAStillPictureDoNotExceedTheEgressWhenItMoves` is its expected failure. hls.js without our controller, like any stock player, reads `BANDWIDTH` once, and stalled for 18 of 60 s on 900 kbit/s.

**Tests.** `TestHLSViewerLearnsTheBitratesThatFollowAStillPicture`, its counterpart in `player/test/player.test.ts`, `TestBitrateIsMeasuredAcrossAFailoverUnlessTheHostDeclaresIt` and `TestMeasuredBitrateFollowsARiseWithinTwoSecondsAndIsSteadyOtherwise`.

## The first segment declared 7.1 Mbit/s for a constant 2.5

**Cause.** Its bitrate is measured on one part, which is mostly the keyframe. Go LL-HLS viewers on 4 Mbit/s who had waited for the show stayed on 1.2 Mbit/s for 5 minutes.

**Fix.** The first keyframe counts over at least 600 ms. The first session then has 2,617, 1,007 and 290 kbit/s for 2,500, 1,200 and 400. With 1 s it had 1,801, 814 and 241, because x264 starves the pictures after its first keyframe, and a stock player stalls on a value that is too low. One part cannot give the bitrate of every encoder, so a Go LL-HLS viewer who has waited also refreshes its session once, after 10 to 20 s. The browser player does so every 30 s.

**Result.** All three viewers of the case end on the top rendition: from the start in one run, and after 35 s in another, on a loaded machine.

**Cost.** One more session request for each such viewer.

**Tests.** `TestBitrateOfTheFirstPartIsNearThatOfTheShow` and `TestHLSViewerWhoWaitedForTheShowReplacesItsFirstBitrates`.

## hls.js with our controller stalled for 52 of 60 s

**Fix.** The controller notices the excess as our players do, requests the session, and replaces the bitrates of the levels. hls.js has no setter for them, so it redefines two public properties of each level. Loading the playlist again would restart the playback.

**Result.** 8.5 s of the 60 had no video (one run, on a loaded machine).

**Test.** `player/test/hls-bitrates.test.ts`.
