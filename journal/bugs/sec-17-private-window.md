# SEC-17: a channel that was made public exposed its last private seconds

**Found by** the developer of [the fix for its events](sec-17-private-events-of-a-public-channel.md), a model, by reading. Playlists, parts, push responses and the thumbnail gave anyone up to 6 s of the private time, with its bids.

**Cause.** An edge checked the channel's present access, and not that of each entry in its window.

**Fix.** A slot keeps its access version. While a public channel's window has a lower one, a request without a valid token gets a view that starts with the first public segment, with playlists of its own. Earlier parts answer 401, and responses to token holders are `no-store`. A thumbnail's picture must have the new version.

| Option | Result |
|---|---|
| Drop the private slots | Rejected on paper: viewers with a token get a gap, and lose listed URIs |
| Stay private for 6 s more | Rejected on paper: the window would then have other private seconds, and viewers get 401 after the `PATCH` |
| Start the view at the first public part | Rejected on paper: its first playlist has no complete segment, on which ffmpeg gives up |
| **A second view from the next segment** | Chosen |

**Cost.** A viewer without a token waits for that segment: the first playlist came 1.2 and 1.4 s after the `PATCH` in two runs. It also waits for as long as the origin lacks the change. A slot has 8 bytes more for each track.

**Limits.** The first public part can have up to a part's length of earlier capture, and more if the host lags. Replays follow the channel's present access, as documented. An API node of 5237dcef does not raise the version, and an edge of it does not check.

**Result.** In a cluster that was upgraded from 5237dcef, with old and with new regional nodes, Go viewers of both releases got none of 6 private bids and all 3 later ones. Viewers with a token got all 9, without a gap.

**Tests.** `TestPartsFromBeforeAChannelWasMadePublicNeedAToken`, which was the expected failure, `TestOnlyViewersWithATokenAreListedAChannelsPrivateTime` and `TestThumbnailOfAPublicChannelIsNotFromItsPrivateTime`.

**A regression.** The viewers tester, a model, made an edge panic, which ended only that connection: a push viewer's token expired before the first public segment. The empty public view had the serial of the full one, so the response skipped its check for an empty window. Each view now has its own serial (`TestResponseThatLosesItsTokenIsNotSettledInThePublicView`).

The same tester read that a request on a cold edge could reload a view that had meanwhile gained private slots. A unit test confirmed it, and such a request now keeps its view until its next poll (`TestRequestThatBeganOnAColdChannelReloadsNoPrivateTime`).
