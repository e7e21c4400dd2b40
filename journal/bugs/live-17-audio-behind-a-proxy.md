# LIVE-17: audio stopped behind a proxy

**Found by** the follow-up, delivery and workload testers, all models. Behind nginx, on a link of 200 kbit/s, the browser player was silent for 32 to 74 s. One slow viewer silenced its neighbours behind a proxy with HTTP/2 to the edge for 21 s. A pacing limit outlived its response. Sites with an egress cap had silences of 7.6 s.

**Causes.**

1. Audio shared a response with video wherever the edge offered that, so it waited behind video in the proxy's buffer.
2. The players judged a link only by the speed of video transfers. They opened hedges, replacements and lower renditions on a link that was already behind.
3. An adaptive response set the pacing rate and restarted BBR on a connection that it did not own.

**Fixes.** [audio-behind-a-proxy.md](../audio-behind-a-proxy.md) has the options and their numbers.

1. A player shares the response only if the session's `peer_port` is its own, or the edge's lowest round trip is over 60% of its own. An edge that sees a proxy's headers offers no adaptation, which also covers earlier players.
2. `PathMonitor`, in both players, measures how long audio waits in the path, and leaves the path to one response with audio.
3. The connection applies socket options only while it has one request, and each new request removes the limit.

| Case | Before | After |
|---|--:|--:|
| Browser, nginx `proxy_pass` with HTTP/2 | 6 to 32 s | 0.8 and 1.1 s |
| The same with HTTP/1.1 | 2.4 and 2.5 s | 0.3 and 0.9 s |
| The same with `stream` | 25 to 74 s | 0.5 and 0.7 s |
| Neighbours of a slow viewer | 21 s | No stall |
| Frames of `v0` after a paced response | 174 of 300 | All |
| Egress cap | 7.6 s | 0.5 s |

**Cost.** A viewer behind a proxy has two responses, and the player's ladder, which reaches less of the feasible bitrate than the edge's does on a direct path. So has a browser on a path whose round trip is too short to compare, such as loopback. A session costs one more system call.

**Still open.** Video that is cancelled stays in the HTTP/2 connection of a proxy that terminates TLS. Without a WebSocket, audio waits for it: 3 to 5 s in a page of another origin, where it was the whole slow period. LL-HLS has 1.4 to 4.2 s there. A page cannot open or close another connection to that origin.

**Tests.** `TestAudioContinuesBehindAProxy`, `TestPlayersKeepAudioBehindNginxWhenTheirLinksSlow`, `TestPlayerRegainsAudioBehindNginxWithoutWebSockets`, `TestResponseDoesNotPaceASharedConnection`, `TestPacingLimitDoesNotOutliveItsResponse`, `TestSessionOffersNoAdaptationThroughAProxy` and `ladder/testdata/path.json`.
