# WRONG-7: no hold after a congested RTMP uplink failed

**Found by** the clients tester, a model. After 7 s at a fifth of the bitrate and then silence, playlists answered 503, and bids took 6 s or failed. The first fix of WRONG-7 caused it.

**Cause.** Hold entries kept the age of the last frame. Since a backlog keeps its capture times, they were too old to list.

**Fix.** If that age exceeds 3.5 s, they catch up to the session's smallest delay. A host whose delay was always that long keeps it, or it could never resume. Playlists now answer 200, and bids take 0.5 s.

**Open.** While frames still arrive, entries follow them and can be too old to list.

**Tests.** `TestHoldEntriesAreCurrentAfterACongestedUplinkFails`, `TestHostWithAConstantDelayIsLiveAgainAfterAStall`.
