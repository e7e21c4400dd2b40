# The watch page with hls.js held for good after the host removed its audio

**Found by.** The clients tester, a model, as a lead.

**Symptom.** After a host returned without audio, the page showed `hold` for the rest of the run. Audio that was added later never played. The page also lacked the bids of a restart or a pause of over 4 s.

**Cause.** hls.js reads the tracks once, and retries the missing audio playlist without a fatal error. It keeps seeking to the live point, which the page took for progress. The page read events only from playlists.

**Fix.** The page requests the session every 2 s, and restarts the player when audio or video has come or gone. A seek is no progress. Missed events are requested as in the browser player.

**Alternatives and limits.** Restarting at every change of renditions cost up to 3 s of audio where hls.js continues by itself. A stock player on another page needs that page to reload it, because HLS cannot change a multivariant playlist. The browser player and the Go viewer [already follow such changes](hang-8-hls-track-changes.md).

**Cost.** One request in 2 s for each such page.

**Tests.** `TestHLSJSPageFollowsAHostThatRemovesAndAddsAudio`, `TestHLSJSPageShowsTheEventsOfAPause`. `TestStockPlayerContinuesAfterItsHostReturnsWithoutAudio` is an expected failure.
