# A rolling restart of edges froze hls.js

**Found by.** The clients tester, a model.

**Symptom.** After two edges had got SIGTERM in turn, hls.js with its defaults stayed frozen.

**Cause.** A stopping edge waited only for push responses, and players read the steering manifest every 10 s. hls.js does not return to a pathway that has failed.

**Fix.** The edge also waits while its media playlists are being read, and the manifest lasts 2 s.

**Limits.** In the one rerun, hls.js continued after a gap of 2.3 s. Players without content steering still lose their edge.

**Cost.** A stock player makes one more request every 2 s. An edge with LL-HLS viewers stops up to 3 s later.

**Test.** `TestStoppingNodeWaitsUntilStockPlayersHaveReadItsSteeringManifest`.
