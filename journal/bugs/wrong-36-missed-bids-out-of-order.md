# WRONG-36: missed bids came after later ones

**Found by** a model, which read the event queue.

**Cause.** Later events waited only 6 s for a hole. A player also asked only the edge that delivered its entries, and took 408 and 429 for a refusal.

**Fix.** In both players, later events wait until the hole is filled, refused or expired. From the third failure on, every second request goes to an alternate, whose refusal does not count. 408 and 429 are retried.

**Cost.** While no edge can read the missed events, a player delivers no later one, for up to five minutes. After the loss of two replicas that concerns every viewer, since a new generation is a hole. Bids with a new `id` are refused for that time anyway (LIVE-8), and others are delayed. [The first design](../event-sequence.md) had chosen the opposite, but a bid that is shown in the wrong order misleads a bidder, and a late one does not.

**Tests.** `TestEventsKeepTheirOrderWhileMissedOnesAreUnavailable`, the vector "live events wait for a hole that no edge can read yet", `TestViewerKeepsTheOrderOfEventsWhileMissedOnesAreUnavailable` and `TestViewerGetsMissedEventsElsewhereIfItsEdgeCannotReadThem`. The browser's choice of an alternate has no test.
