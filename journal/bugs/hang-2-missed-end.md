# HANG-2: an edge or a viewer that missed the end of a show never learned of it

**Found by.** The edge, history and player testers, all models.

**Symptom.** An edge that was cut off while three watched shows ended refused every join 60 s later. A push viewer that was offline at the end waited for ever.

**Cause.** The end was only an entry in a window of 7.5 s, and a generation that closes has no such entry. The edge counted its last slot as a stalled show at any age.

**Fix.** An edge without live media asks the origin or the replicas for the show's state, with the call that the API uses. A show that has ended or stopped at its origin does not count toward the node's health. A confirmed end closes push streams and makes playlists answer 410. It is not used while the last entry is young enough to arrive, because that may hold the last events.

The clients tester, a model, then found that a viewer at a cut-off edge ignored the end that its hedges got, and never returned. Both players now accept it, and ask that edge for the last events.

**Alternatives and limits.** Keeping the last entry at the relays would not cover a closed generation or a restart. While a channel has no quorum, its stalled show still counts against the node.

**Cost.** One check a second for each stalled channel of a node, and one in 5 s while viewers wait for a show, with at most 32 at once. Edges open links to replicas for it. No wire format changes.

**Tests.** `TestShowsThatStoppedAtTheirOriginDoNotImpairTheNode`, `TestViewersLearnOfAnEndThatTheNodeMissed`, `TestPushEndsForAViewerThatMissedTheLastEntry`, `TestViewerAtACutOffEdgeLearnsOfTheEndFromAHedge` and `player/test/player.test.ts`.
