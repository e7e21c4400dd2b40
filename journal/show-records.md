# Show state, events and webhooks

## Is there a show?

The API said "no show" when a majority knew of no origin. That is wrong in both directions. A released origin still owns its epoch, so an ended show answered 503 for minutes. During a restart nobody knows an origin, so a live show answered 409. The replicas now answer from their logs: any two caught-up replicas include one that holds the last saved entry, at least as pending, so two that both see an ended show are right.

A 409 must also mean "not saved". A replica of an ended show therefore looks the ID up in the last five minutes of the log. That read is shared by all requests for the same end of the log; before, each bid that arrived after a failover made its own.

After a lost quorum the old generation cannot be read, and every event got 503 for five minutes. Saving without the check would turn a repeated bid into two. The check is now skipped where it cannot matter: for an ID that the server has just generated, and for one that this origin has saved.

## Event rate

An entry took 4 KiB of events and the rest waited. That is 20 KiB/s, so at 60 events of 500 bytes a second `time` was up to 5.1 s late, and larger events timed out and were saved afterwards. A queue behind a fixed rate can only make events late. Now a token bucket refuses an event before it is queued, and an entry takes everything due. The limit of 40 KiB/s admits that load. It is not higher because events travel in the audio class, and each playlist repeats about 5 s of them.

## The last event of a show

An edge closed at once on `ended`, ahead of the entries in transit. Delaying the API call until the last event has played was rejected: bids that arrive during the delay have the same problem. The edge stays open for 1 s of the 2 s that it has, and players emit what they still hold when a show ends.

## Webhooks

| Option | Why not |
|---|---|
| A cursor in the registry | A write for each change of 2,000 channels, and nothing while the registry is down |
| A cursor in the index entries | No entry follows the end of a show, so its delivery could not be recorded |
| Every replica sends everything | Three requests for each change |
| **A queue that the replicas merge and keep on disk** | Chosen |

A notification is a function of a saved entry, so every node gives it the same ID. The queue is a set of pending notifications and the latest settled one, which merges in any order. Three things feed it: the origin as it saves entries; a new origin, which replays its tail because the old one may never have learned of the last save; and a check on each replica for changes that no origin will report.

The first draft of that check took "a notification says live, and my log is empty" for an interrupted show. On a follower behind a congested link the notification can overtake the entry, and the made-up end, at the generation's last index, would have suppressed every later notification. Reading the code found this before any run.

The file was plain JSON at first. A flipped bit in a key loaded a notification with no type, on which the node panicked at every start, and one in a digit would have suppressed later notifications. It now has the directory's format, with a checksum.

The eight shared queues became one goroutine for each channel with something pending.
