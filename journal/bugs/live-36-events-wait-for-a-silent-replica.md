# LIVE-36: viewers got no bid for five minutes after two replica losses

**Found by** the clients tester, a model. A site was lost and another replica restarted 5 s later. The show went on and bids got 201, but no viewer got one for 300 s.

**Cause.** The jump of the sequence at a new generation is a hole. No edge could read the old generation ([HANG-18](hang-18-site-loss-and-restart.md)), and since [WRONG-36](wrong-36-missed-bids-out-of-order.md) later events wait for a hole.

**Fix.** The replicas return what the running ones have, and say that the generation's end is open. An edge serves those events with `unknown_to_sequence` to a player that allows it. Both players then deliver later events, and keep asking for the unknown range.

| Option, rejected by reasoning | Why not |
|---|---|
| Do not wait for a hole across generations | A viewer who was offline would get events that the running replicas have out of order |
| The new generation's first entry states the last sequence | A change of the entry and the playlist, which helps only viewers who missed nothing |
| Answer as if the running replicas had everything | The silent one may have acknowledged events, and a player would never ask for them |

**Cost.** If the silent replica does have further events and returns within five minutes, they are delivered after later ones. That takes a partition, an old disk and the silent node together. A Go viewer does not wait for them at the end of a show. A hole that opens while a player is retrying the unknown range waits for up to 8 s more. Edges and regional nodes of 5237dcef still answer 503.

**Tests.** Two vectors of both event queues, `TestEventsAroundAnOpenEndAreServedOnlyWithItsRange` and `TestEventEntriesAreListedWithAnOpenEndAfterTwoReplicaLosses`.
