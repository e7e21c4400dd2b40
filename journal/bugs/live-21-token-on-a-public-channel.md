# LIVE-21: making a channel private cut off stock players with a valid token

**Found by** the delivery tester, a model. A player that had joined a public channel with `?token=` got 401 at its next reload after the channel became private.

**Cause.** The URIs of `index.m3u8` had the token only if the channel was private at that moment, and a stock player reads them once. The session's URLs, steering pathways, redirects of a Bearer token and replay playlists had the same rule.

**Fix.** All of them keep a token that is valid for the channel.

**Cost.** A cache does not share a public channel's parts between viewers who pass tokens, since each has its own path. Viewers without one share them as before.

**Tests.** `TestStockPlayerWithAValidTokenContinuesWhenTheChannelBecomesPrivate`, and `TestReplayOfAnEncodersShowWithoutAnArchive` for replays.
