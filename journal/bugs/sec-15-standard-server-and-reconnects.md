# SEC-15: unread responses of `standard_http_server`, and requests that claim to reconnect

**Found by** the developer of [SEC-8](sec-8-requests-without-a-token.md), a model, as the limits of that fix.

## Unread responses

**How it showed.** One HTTP/2 connection that read nothing made the server compute and hold 90 responses of 50 kB.

**Cause.** Only the event loops limited a connection's private output and the targets of its requests.

**Fix.** The `net/http` server has the same two limits of 128 KiB. A response waits before it starts, and a request beyond the limit on targets gets 503. Shared bodies were already bounded by the write timeout.

**Cost.** The first polls of one connection's responses take a mutex. It was not measured.

**Tests.** `TestStandardServerBoundsUnreadPrivateResponses`, `TestStandardServerRefusesLongTargetsOfWaitingRequests`.

## Open: `from=` bypasses admission

P5 says that a reconnecting viewer is not a new join, at any edge. We found no way to tell it from a client that only says so, and built none of these:

| Option | Why not |
|---|---|
| A signed ticket from the session | The released players have none, so a full edge would refuse their failover. One ticket would also serve any number of connections, because edges share no state |
| Accept only a recent position | Any playlist gives one, and a viewer after a long outage has none |
| Refuse reconnects above a second, higher limit | It breaks P5 when a site is lost, which is when the exemption matters |

None would close the path either: LL-HLS has no sessions, so media playlists and parts pass no admission. Such clients count as viewers, and the node moves or degrades its excess as usual. `TestFullNodeRefusesANewViewerWhoClaimsToReconnect` stays an expected failure.
