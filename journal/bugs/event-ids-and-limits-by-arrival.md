# Bids that waited for an origin were judged at the wrong time

**Found by** the history tester, a model, on a running cluster.

| How it showed | Cause | Fix |
|---|---|---|
| After a failover, a bid got 201 with the event of a show that had ended over five minutes before, and was not saved | A new origin took the IDs of its tail without their age, and kept the older of two events with one ID | Each lookup compares the event's time with the request's arrival, and the later event is kept |
| A repeat at 296 s that waited for a new generation made a second event | The ID expired by the time of the check | The same lookup. Events are kept 10 s longer, for the requests that wait |
| After a stall of 5 s, 140 of 600 bids at 60 a second got 429 | The limiter counted the waiting bids as one burst | It applies the limits to the times of arrival. A full queue makes the request wait |
| Bids from before and after `/end` were saved in the next show | A sealed generation has no entry for the end ([WRONG-2](wrong-2-event-across-generations.md)) | Also, a bid from before the channel's last end gets 409 |
| Every bid with an ID got 503 for five minutes after a host continued its session in a recreated channel | Frame numbers above 0 in a generation's first entry counted as proof of lost entries | They do not if the previous generation is deleted, or ends with an entry of that session |
| A bid that was in flight at a deletion was saved in the recreated channel (found by the core checking tester, a model) | The check recognized a new channel only in its first generation | It uses the oldest generation. The history also has the start of a channel's first show |

A token bucket that is charged at each time of arrival was rejected: the requests come in any order, and each step back in time would refill it.

**Cost.** The event archive is also used with a `retention` of up to 10 s over five minutes. One entry can carry the events of a whole stall. If all three disks return to a state that is over five minutes old and of the same session, the origin took that for a host's outage ([WRONG-24](wrong-24-repeated-bid-after-a-loss.md)).

**Tests.** `TestEventIDIsReservedByTheTimeOfArrival`, `TestEventLimitsApplyToTimesOfArrivalInAnyOrder`, `TestEventAfterTheEndOfASealedShowIsNotSavedInTheNextGeneration`, `TestEventOfADeletedChannelIsRefusedInEveryLaterGeneration`, `TestEventBeforeTheFirstShowIsNotSavedInItsNextGeneration`, `TestSessionThatContinuesInARecreatedChannelTakesEventIDs`.
