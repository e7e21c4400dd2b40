# LIVE-25: a cap removed all video while the lowest rendition was absent

**Found by** the core tester and the clients tester, models. Under a pinned cap, players had no video for 12 s after a transcoder ended, and none at all after a host stopped its lowest rendition. A player's `MaxBitrate` lost video for 10 s in the same way.

**Cause.** The cap, both ladders and the edge's adaptive ladder exempted the lowest declared rendition, whether or not it had frames.

**Fix.** The cap exempts the lowest one with pictures, after two entries. When a lower one returns, the other is withdrawn as under a tighter cap. The ladders exempt the lowest available one.

On processes, with a keyframe every 2 s, a push and an LL-HLS viewer each changed to the next rendition 2.1 to 4.4 s after the host had stopped the lowest, under the cap and under `MaxBitrate`. They returned within 5.3 s of its restart. A push viewer with `MaxBitrate` had no video for 3.4 s after a transcoder's end. Each is one run.

The edge tester, a model, then found that push viewers with `MaxBitrate` had no video after a host of three renditions stopped its lowest: 6 of 6 for 40 s. The edge never substituted a higher rendition, and left that step to a probe. The players also sent a new request whenever availability changed their highest rendition, which cost 0.5 to 1 s of video each time once the edge did substitute. Now the edge changes up and back by itself, and the players keep their request. All 6 changed after 2.6 s without a gap, and a lowest rendition that stops for 3 s in every 5 caused none, in one run each.

The links tester, a model, then found a regression of that change. The edge stepped up on any path without a known limit, so a pause of 1.5 s in the lowest of 2500 and 200 kbit/s sent the higher to viewers on 450 kbit/s. They lost up to 717 ms of audio, and 6 of 30 viewers had no video for over 6 s. The step now needs a measured capacity, or 4 s of absence on a path that has not been the limit. In two runs, the same scenario then had at most 6 ms of audio gap and no violation. In one run with a pause of 12 s it had no audio gap, and no video during the pause, since none of its paths carries 2500 kbit/s. The players' ladders do not have this rule, and are unchanged.

That left a fast path waiting for the 4 s, because its probe never succeeded. A trace showed why: the probe asked for 2.58 Mbit/s and delivered 1.92, against the 2.15 that it had to prove. A streaming response is polled when a chunk arrives, audio chunks came 65 ms apart, and one write pads for at most 50 ms. During an absence, a probe now uses the sampler's 10 ms. Five viewers on a fast path then had 2.8 s without video each, against 5.6 s. With viewers on 450 and 1,000 kbit/s, pauses of 1.5 and 8 s gave the same time without video as before, and audio gaps of at most 190 ms against 117. Each is one run of three scenarios. Probes from audio only have the same limit, and were left alone: they need to prove only the lowest rendition.

**Cost.** An edge of an earlier release does not return a viewer that joined above its maximum bitrate. A capped site, or a viewer with a maximum bitrate, takes a higher bitrate while the lowest rendition is absent.

**Tests.** `TestLowestPresentRenditionPassesTheCap`, `TestRenditionThatReplacedTheLowestContinuesUntilItsViewersHaveLeft`, `TestAdaptiveResponseExceedsItsLimitOnlyWithoutALowerRendition`, `TestAdaptiveResponseCarriesAHigherRenditionWhileTheLowestIsAbsent`, `TestUnmeasuredPathStepsUpOnlyAfterTheAbsenceTimeout`, `TestProbeMeasuresAFastPathWhileOnlyAudioIsStreamed` and two ladder vectors for both players.
