# Events are ordered and recovered by a sequence number

**Problem.** Players ordered events by program time, and the recording by the log. An event that reached a player after its time therefore had another position for each viewer ([WRONG-22](bugs/wrong-22-event-order.md)). With three bidders, a replica replacement and a killed node, a viewer's order differed from the recording's in 2 of 2 runs of the adoption tester, a model. Players also found missed events by the capture times around a hole in the entries. That took a request after every outage, and a guessed overlap of 5 s between generations.

**Decision.** The origin numbers an event when it puts it into an entry, and each entry states the next number. Viewers and the recording follow that order. `time` stays the arrival time, and no event is refused for its order. An entry without events also reveals a hole, and missed entries without events cost no request.

## What a new generation does

| Option | Result |
|---|---|
| Read the earlier generation's last entry, and continue | Consecutive after a cold start. But three rolled-back disks look like three intact ones ([WRONG-24](bugs/wrong-24-repeated-bid-after-a-loss.md)), so a number can be used twice, and players would drop the second event. The first event would also wait for that read, which fails after two replica losses |
| Continue unless the log shows a loss | The same reuse whenever the host starts a new session |
| Record the last number in the registry | Events must work without the registry, and a periodic record gives only a lower bound |
| Start at the cluster time | Needs no state, but a wrong clock at one cold start makes the numbers fall |
| **Start at generation × 2³² + 1** | Never reuses a number, and reads nothing. The numbers jump at each cold start, as part indexes do |

The task asked for both consecutive numbers across generations and no reuse after a lost log. The first row shows that they exclude each other.

The last entry outlives retention, so the numbers continue between shows. Only an origin of an earlier release hides them. If the whole tail is from one, the next origin starts at 64 numbers for each entry of the generation, where the quotas allow 24.

## Recovery

The edge still reads the log in blocks of 10 s, because the replicas index it by time and old edges call that method during an upgrade. A request for a number that a cached block has needs no read. Otherwise the edge searches backward from the newest block until an entry precedes the number, and doubles the blocks that it reads in each round.

Serving the numbers from the origin's table of IDs was rejected: it depends on an origin, and the route by time would have had to stay beside it.

A player holds later events for 6 s while a page is outstanding, as before. Holding them until the hole is filled would keep the order always, but after two replica losses no edge can read the old generation for minutes, and every viewer has a hole at the jump. Such late events come out of order, with their numbers.

Ordering strictly by number had one trap. After a backward step of cluster time, a pending event's time is never reached, and it would have blocked all later ones. It now becomes due with a successor that is over 10 s earlier.

The Go viewer and the browser player had separate queues without common tests. Both now pass the 24 vectors of `internal/playback/eventqueue`.

## The control priority

In a burst of 5,000 bids, the closing event got 429 in 3 of 3 runs. `priority: control` has its own rate limit and its own share of the cutter's queue. Letting it overtake queued bids was rejected: the order of arrival is what settles an auction.

## The archive of event IDs stays

The design review proposed to delete `event_archive*.go` (631 lines), which keeps IDs when `retention` is under 310 s.

| Option | Why not |
|---|---|
| Require a `retention` of six minutes | Valid configurations would stop a node at its upgrade |
| Keep all parts for 310 s, and hide the older ones | `retention: 10s` would use 31 times the disk, and media would stay on it after its documented removal |
| Keep only the index records | They contain the audio. Replication has one floor for all tracks in its expiry, digests, repair and reads, and a second floor there is riskier than the archive |

Each would also keep the reader of `events/` and the three methods that old nodes call, which is about a third of the code.
