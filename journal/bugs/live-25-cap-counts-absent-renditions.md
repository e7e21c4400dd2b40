# LIVE-25, open: a cap removes all video while the lowest rendition is absent

**Found by** the core tester and the clients tester, models. Under a pinned cap, players had no video for 12 s after a transcoder ended, and none at all after a host stopped its lowest rendition. A player's `MaxBitrate` lost video for 10 s in the same way.

**Cause.** `filterRenditions` and the ladders take the lowest declared rendition, whether or not it has frames.

**Not tried.** Use the lowest present one, with a delay so that one missing part changes nothing.

**Test.** `TestLowestPresentRenditionPassesTheCap`, an expected failure.
