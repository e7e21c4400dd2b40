# LIVE-25: a cap removed all video while the lowest rendition was absent

**Found by** the core tester and the clients tester, models. Under a pinned cap, players had no video for 12 s after a transcoder ended, and none at all after a host stopped its lowest rendition. A player's `MaxBitrate` lost video for 10 s in the same way.

**Cause.** The cap, both ladders and the edge's adaptive ladder exempted the lowest declared rendition, whether or not it had frames.

**Fix.** The cap exempts the lowest one with pictures, after two entries. When a lower one returns, the other is withdrawn as under a tighter cap. The ladders exempt the lowest available one.

On processes, with a keyframe every 2 s, a push and an LL-HLS viewer each changed to the next rendition 2.1 to 4.4 s after the host had stopped the lowest, under the cap and under `MaxBitrate`. They returned within 5.3 s of its restart. A push viewer with `MaxBitrate` had no video for 3.4 s after a transcoder's end. Each is one run.

**Cost.** A capped site, or a viewer with a maximum bitrate, takes a higher bitrate while the lowest rendition is absent.

**Tests.** `TestLowestPresentRenditionPassesTheCap`, `TestRenditionThatReplacedTheLowestContinuesUntilItsViewersHaveLeft`, `TestAdaptiveResponseExceedsItsLimitOnlyWithoutALowerRendition` and a ladder vector for both players.
