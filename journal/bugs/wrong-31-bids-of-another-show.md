# WRONG-31: clients showed another show's bids, or missed new ones

**Found by** the delivery, auction and pages testers, models.

| How it showed | Cause | Fix |
|---|---|---|
| A browser that waited at an ended channel missed 4 of the next show's 6 bids when its edge paused | Only a 200 has a server time, so a 410 did not start the wait | The player keeps the local time of the first and the last 410, and dates them with the next session's clock. The Go viewer returns on a 410, and was not affected |
| A player dropped all 5 bids of a channel that was created again with the same IDs | Both event queues dropped any ID of the last minute | They forget the IDs when a show ends or seems to, if the entries on both sides have sequence numbers |
| The seller's page showed the last show's highest bid as the latest | Until the first entry is saved, the origin answers with the ended show's events | The page ignores them until the origin reports a show |

The `Date` header was rejected for the first: its resolution of a second can include the last show's closing bid, or miss the first one.

**Cost.** If every copy of a bid is lost, its request is repeated, and the player has meanwhile been told that the show is over, it delivers both events.

**Later fixes.** [A Go viewer that misses the end of its show](../viewer-and-next-show.md), and [missed bids out of order](wrong-36-missed-bids-out-of-order.md).

**Tests.** "a player that waits at an ended channel gets the first events…" in `player/test/player.test.ts`, the vector "a channel that was created again reuses an ID…" for both queues, and `publisher/test/status-poller.test.ts`. All failed first.
