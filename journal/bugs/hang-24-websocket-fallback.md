# HANG-24: the browser player's fallback from WebSocket never ran

**Found by** the delivery tester, a model: no video for up to 51 s after an outage, and none at all under `connect-src https:`.

**Cause.** The fallback waited for `close` or 2 s. A WebSocket that a policy blocks has only `error`, and after many failures Chromium delays each one by seconds. The router replaced the request after 1.5 s, so no failure was ever recorded.

**Fix.** `error` counts. A handshake that takes 1 s is compared with a `HEAD` request, which outlives the stream. If that is answered first, the origin gets ordinary requests. A WebSocket is then tried in the background, after 2 s and doubling to 60 s, and the video moves back once one opens.

| Alternative | Why not |
|---|---|
| A timeout of 600 ms | Every viewer with a round trip over 200 ms would lose its WebSocket |
| Counting every aborted attempt | An outage would then disable WebSockets, which are the only way around an HTTP/2 connection that died in it |
| Staying on ordinary requests for 60 s, as before | The video would share the audio's connection for the rest of its response |

**Cost.** One `HEAD` request for each slow handshake, and one attempt a minute where WebSockets are blocked.

**Tests.** `player/test/websocket.test.ts`.
