# SEC-15: what one client can make a node hold, and requests that claim to reconnect

**Found by** the developers of [SEC-8](sec-8-requests-without-a-token.md) and [SEC-10](sec-10-one-key-takes-a-node.md), models, as the limits of those fixes.

## Unread responses

**How it showed.** One HTTP/2 connection that read nothing made the server compute and hold 90 responses of 50 kB.

**Cause.** Only the event loops limited a connection's private output and the targets of its requests.

**Fix.** The `net/http` server has the same two limits of 128 KiB. A response waits before it starts, and a request beyond the limit on targets gets 503. Shared bodies were already bounded by the write timeout.

**Cost.** The first polls of one connection's responses take a mutex. It was not measured.

**Tests.** `TestStandardServerBoundsUnreadPrivateResponses`, `TestStandardServerRefusesLongTargetsOfWaitingRequests`.

## Incomplete frames

**How it showed.** By reading: each of a channel's 16 native connections could start five frames of 4 MiB.

**Fix.** The connections of a channel share 40 MiB, which fits two hosts with the largest frames. One that starts a frame beyond that is closed without a refusal, so a host connects again.

**Cost.** Two atomic additions for each frame of several fragments. A client with the stream key that holds the whole budget keeps the host's video out, as it could by replacing the host.

**Tests.** `TestIncompleteFramesOfAChannelAreBoundedAndReleased`, `TestFrameBudgetHoldsOnlyIncompleteFrames`.

## The connection rate of a stream key

**Fix.** Each key and address gets 60 connections at once and then 10 a second on a node, by any protocol. Up to 16 more wait in order, and a further one closes the oldest. Refusing them was rejected on paper: a loop of connections would run faster and take every token, and an RTMP encoder may not retry. A limit for the key alone would let another holder delay the seller.

**Result.** Four loops at the seller's own address got 171 connections in 11.6 s, against 844 in 10.4 s. Beside them a native host was live after 0.65 s and ffmpeg after 0.87 s, against 0.43 s. Each is one run on a busy machine.

**Limit.** A seller can be kept out by more than 16 concurrent loops with its key at its own address, or behind its proxy. A new key ends that.

**Tests.** `TestConnectionRateOfAStreamKeyIsLimited`, which was an expected failure, and `TestSellerConnectsWhileItsStreamKeyExceedsTheConnectionRate`.

## Open: the rate of handshakes

A TLS handshake precedes the stream key and the URL, so only a limit by address could refuse it, and viewers behind one NAT share that. Nothing was tried.

## Open: `from=` bypasses admission

P5 says that a reconnecting viewer is not a new join, at any edge. We found no way to tell it from a client that only says so, and built none of these:

| Option | Why not |
|---|---|
| A signed ticket from the session | The released players have none, so a full edge would refuse their failover. One ticket would also serve any number of connections, because edges share no state |
| Accept only a recent position | Any playlist gives one, and a viewer after a long outage has none |
| Refuse reconnects above a second, higher limit | It breaks P5 when a site is lost, which is when the exemption matters |
| Accept only an index of the channel's generations | It would pass the expected failure, whose channel starts at generation 1, and close nothing: the browser player of 5237dcef reconnects with `from=0`, and a new channel has generation 0 |
| Accept a reconnect only after a neighbor's failure | Session refreshes, link checks and changes of rendition send `from` to the viewer's own healthy edge |

A reconnect of a released player is byte for byte a request that anyone can send, and a failed edge cannot say who its viewers were. An edge must therefore admit both or neither. Only a `from` that is no integer, as in a link with `from=newsletter`, is now a new join (`TestFullNodeTakesOnlyAnIndexForAReconnect`).

No option would close the path either: LL-HLS has no sessions, so media playlists and parts pass no admission. Such clients count as viewers, and the node moves or degrades its excess as usual. `TestFullNodeRefusesANewViewerWhoClaimsToReconnect` stays an expected failure.
