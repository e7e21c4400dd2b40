# Players failed on round trips from 450 ms

**Found by.** The clients tester, a model.

**Symptom.** The Go viewer never joined over TLS from 500 ms. The browser player's LL-HLS was silent for 12 of 15 s at 450 ms.

**Cause.** One timeout of 1.5 s covered the handshakes and the request. The browser requested two parts of 200 ms in each round trip.

**Fix.** The Go viewer's timeouts for a request start after the handshakes. The browser requests six parts at a time from a round trip of 300 ms.

**Failed attempts.** With only the join changed, the Go viewer could not fail over. Requesting six video parts at once filled a slow link, whose first sample looks distant, so video must first arrive in time.

**Limits.** At 600 ms the browser's LL-HLS plays audio only.

**Cost.** An edge that fails just after a slow handshake takes a join up to 3 s, in place of 1.5 s.

**Tests.** `TestViewerJoinsWhenItsHandshakeAndItsRequestEachTakeMostOfASecond` and `player/test/player.test.ts`. The failover over TLS was checked only on a running cluster.
