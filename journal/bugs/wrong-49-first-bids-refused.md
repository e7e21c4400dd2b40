# WRONG-49: the first bids of a visible show got 409

**Found by** a regression case that posts 38 bids as soon as an edge lists the show. One of them got "no live show" in 6 of 6 runs.

**Cause.** The origin took the show's start for the time at which it learned that the first entry was saved. A follower knows that earlier, and passes the entry to edges, so viewers could bid before that time: by 1 to 2 ms on one machine, and by up to the delay between two regions in a real cluster. The rule came from [WRONG-2](wrong-2-refused-event-is-saved.md), and [WRONG-27](wrong-27-refused-bid-is-saved.md) has made it unnecessary: a refusal now waits for every call of its request.

**Fix.** A show takes events from the cut of its first entry, as it already did after a takeover. Until that entry is saved, the request is repeated.

**Cost.** An API node of 5237dcef, which does not wait for its calls, can answer 409 for a saved bid in that interval during an upgrade.

**Test.** `TestEventThatArrivesBetweenTheCutAndTheSaveOfTheFirstEntryIsSaved`. The case holds.
