# SEC-17: a channel that was made public exposed five minutes of its private bids

**Found by** the developer of [missed events](wrong-8-long-outage.md), a model, by reading.

**Cause.** `events` checked the channel's present access, and not that of each event's time.

**Fix.** Making a channel public now raises its access version, as making it private does. On a public channel, the events of entries with a lower version need a valid token. No stored format changes.

**Cost.** An edge that hears of the change after the first such entry asks a replica for the record, which delays that entry by a round trip. A viewer without a token cannot recover an event that it missed before the origin had the change.

**Limits.** Replays follow the channel's present access, with their events, for anyone who has a show's ID. An API node of 5237dcef does not raise the version.

**Tests.** `TestEventsFromBeforeAChannelWasMadePublicNeedAToken`, `TestEachChangeOfPrivateRaisesTheAccessVersion`.
