# LIVE-5: the browser's audio shared one HTTP/2 connection with its video

**Found by** the clients tester, a model. [Earlier fixes](live-5-browser-last-miles.md) left distant links, proxies that terminate TLS, and a [dead connection](live-5-silent-http2-connection.md) in a page of another origin.

**Cause.** A page can neither open a second connection to a host with `fetch`, nor close the first.

**Fix.** A WebSocket has its own connection. The edge serves any `GET` over one, and with TLS the player requests video that way. It connects beside the session request and sends the query afterwards, so a first join takes no further round trip.

The last mile falls from 20 Mbit/s to 150 kbit/s under a rendition of 2.5 Mbit/s. Each figure is the longest silence in one run of 10 s.

| Version | HTTPS, 40 ms | HTTPS, 400 ms | Proxy, 40 ms | Proxy, 400 ms |
|---|--:|--:|--:|--:|
| A WebSocket only after a silence | 938 ms | 4,850 ms | 4,104 ms | Over 9 s |
| Video always on a WebSocket | 0 | 0 | 7,353 ms | 6,701 ms |
| Also probes on a WebSocket, and whole audio parts on audio-only | 0 | 0 | 0 | 0 |
| The edge's ladder, in one response | 1,106 ms | 1,425 to 1,887 ms | 3,558 ms | 3,567 ms |
| Queued audio ends the edge's ladder, and distant viewers never use it | 395 ms | 168 ms | 1,620 ms | 191 ms |

Through the proxy, a cancelled probe of 62 kB still arrived before the audio. The third row also needed a fix of the test's forwarder, which had not passed a close on.

A dead connection in a page of another origin gave 20 s of silence. It now gives under 2 s, twice in a row.

| Alternative | Why not |
|---|---|
| Credentialed CORS for a second connection | Any site could read through a proxy that authorizes by cookie. For the same reason the edge refuses an upgrade with credentials from another origin |
| Moving the video to a WebSocket after the start | The overlap repeats three round trips of video, and a join is when a link is most often overestimated |
| The request's whole target in the first message | It would bypass a proxy's rules for paths |

The player opens the WebSocket from an `iframe`, whose removal should drop the connection where `close` would read on through a proxy's buffer. A plain `close` was not measured beside it. Behind the proxy, audio first had to be 700 ms late on arrival to count as queued, which gave 2,368 ms; it is now 350 ms.

**Cost.** One more TLS handshake for each join over HTTPS. A change of channel without a preload takes one more round trip, and a switch by the player two.

**Limits.** Without WebSockets, and over LL-HLS, the earlier figures apply.

**Tests.** `TestDistantPlayerKeepsAudioOverHTTPSWhenItsLinkSlows`, `TestPlayerOnAnotherOriginLeavesASilentHTTP2ConnectionToItsOnlyEdge` and `websocket_linux_test.go`.
