# Failover that does not amplify an overload

## Problem

A viewer hedges: when audio is missing, it requests it from a second edge, and plays the first copy. With a million viewers, the loss of a regional site left a third of them without audio for about a second, because their channels' origins or their region's relays failed over. All of those hedged to another site after 800 ms. That site lacked the same parts. When the parts came, many hedges won by a few milliseconds, and those viewers moved for good. The machines went from 63% to 90% busy, edges stalled, and their viewers hedged in turn ([scale.md](scale.md)).

## Options

| Option | Why it was or was not chosen |
|---|---|
| Use the `degraded` flag to tell a cut-off site from a missing origin | It is set by the age of the channel's content, so both look the same |
| A new signal after 700 ms without an entry on any channel | A relay failover under load takes that long too, and would send a whole region to its other sites at once. Not built |
| Send the edge's existing `isolated` state in the status message | Chosen. It needs no regional node to be reachable for 1 s. Without it, a viewer whose edge sends heartbeats waits 1.4 to 1.8 s, which leaves about 0.5 s of P4's 2 s |
| Ping the serving edge before an LL-HLS viewer hedges | LL-HLS has no heartbeat. The ping costs the same connection and request as a hedge, and adds two round trips to a real failover. Not built: such a viewer hedges once, and does not move |
| Hedge from the live point | P3 needs the next index, which is at most 2 s old. Only a request after an outage omits the backlog |

The other rules followed from reading the code for loops:

- A hedge takes over at once only from an edge that is silent or isolated, and not during a backoff. Otherwise it must stay ahead for 300 ms. Its audio plays meanwhile, so only video waits.
- Hedges repeated every 300 to 450 ms for as long as audio was missing. The interval now doubles to 4.8 s after the third, and after each that is answered.
- The backlog after an origin failover is late and its edge is degraded, which counted as poor service and started a second wave of hedges. Poor service must now last 0.5 to 3.5 s.
- All viewers of a region without video would have moved to the two nearest sites of another region, without admission. They now try only their own region, unless audio is late too.
- A viewer whose own process was paused took its unread bytes for silence. A timer that fires late now starts a grace period.

## Results

In virtual time (`client/viewer_hedge_test.go`), a push viewer opens no connection to another edge during an origin outage of 1.1 s, at most 7 during one of 20 s, and at most 8 in 20 s in which no edge answers. No viewer of any protocol moves when the parts reach another edge 20 ms before its own. The rules were added together, and their effect at a million viewers is not separated from that of the changes to the nodes.

The cost is a later move from a site that really is cut off. The longest audio gap in `isolated-site.yaml` was 467 ms before; it is now 838 ms.

## The edge directs its viewers

The rule for poor service was itself an amplifier. A capped region is degraded and without video on purpose, so every viewer tried three other sites behind the same cap. It is gone: a viewer hedges only for missing audio, and an edge that is late or without video moves its viewers within its neighbors' offers ([edge-admission.md](edge-admission.md)). An edge with fewer than three shows cannot tell its own fault from a host's, so its viewers now stay while late audio arrives.

The backoff after an answered hedge doubled to 32 s, which outlasted any fault. It is now 3 to 4.5 s. In 30% of `mobile-viewers.yaml` in virtual time, the changes together moved the feasible bitrate from 87.7% to 87.6%, the time out of budget from 0.38% to 0.39%, and the longest silence from 0.8 s to 1.0 s.

A refused viewer used to try the other edges in its list, where it counted as one of their own. It now retries in place, and on the same connection: a TLS handshake every 3 s from a third of the audience would cost a full node a large share of its CPU time.

With keyframes every 5 s, an edge's window usually has only one. Viewers assumed an interval of 2 s, skipped that keyframe for the next, and waited up to 3.7 s. They now assume 5 s, and the p99 of `join-long-keyframe-interval.yaml` is 1,915 ms. Three joins in the show's first 5 s, which the scenario leaves out, took 2.9 to 3.5 s: their edge's session did not name the show's first keyframe, for a reason that was not found.
