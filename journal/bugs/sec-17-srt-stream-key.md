# SEC-17: SRT sends the stream key in plain text (open)

**Found by** an earlier review, which left no journal entry.

**Cause.** The documented URL has the key in `streamid`, which the encoder sends in its handshake before any encryption. The node cannot change what an encoder sends for that URL, so the URL can only be replaced.

| Replacement, none built | Why not |
|---|---|
| `streamid=ch0&passphrase=KEY` | The node needs the passphrase itself to unwrap the caller's media key. The registry has only the SHA-256 of a stream key, so no existing channel could use it, and every node and backup would hold usable keys |
| The key's hash as the passphrase | The stored hash becomes the credential. A user could no longer append the key to a URL from the API |
| A derived, separate SRT credential | An observer of the handshake can still publish with it |

Nodes of earlier releases also reject every caller with a passphrase, so such URLs would fail during an upgrade.

**Test.** `TestHandshakeOfAPublishURLDoesNotContainTheStreamKey` stays an expected failure.
