# LIVE-5: the browser player stayed on a dead HTTP/2 connection

**Found by.** The clients tester, a model.

**Symptom.** After a firewall silently dropped the connection to the player's only edge, it was silent for 20 s.

**Cause.** The browser sends every new request over that connection, and a page cannot close it.

**Fix.** Requests without credentials have a connection of their own. After 460 ms without a byte the player requests the session, and 300 ms later again with the other `credentials` mode. If that succeeds first, the page uses it from then on. A 401 or 403 restores the credentials, for a proxy that requires them. In two runs each, the gap was 543 and 636 ms over push, and 131 and 171 ms over LL-HLS.

**Still open.** A page of another origin has only the connection without credentials. The other would need credentialed CORS, which lets any site read through a proxy that authorizes by cookie. Both connections can also be dead at once.

**Cost.** One `HEAD` request for each silence. On a constrained link the check waits 1.5 s, so the gap there can exceed 2 s.

**Tests.** `player/test/connection.test.ts` and `TestPlayerLeavesASilentHTTP2ConnectionToItsOnlyEdge`. `TestPlayerOnAnotherOriginLeavesASilentHTTP2ConnectionToItsOnlyEdge` is an expected failure.
