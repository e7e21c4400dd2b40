# HANG-8: LL-HLS viewers ignored new tracks

The player and edge testers, both models, found silent or frozen viewers after a host reconnected with other tracks, and no fallback from push after the join.

**Cause.** Tracks came only from a rare session refresh, which the browser did not compare with its source buffers. The fallback required that no audio had ever arrived.

**Fix.** A discontinuity or a 404 makes both players request the session until it covers that index. `auto` requests it while push is silent, and changes protocol 2.5 s after an answer.

**Cost.** One session request for each LL-HLS viewer and discontinuity. A proxy with a small buffer still causes no fallback.

**Tests.** `TestViewerFindsANewRenditionOverHLS` and `player/test/player.test.ts`.
