# Promises that became weaker between 5468474 and 5237dcef

A model compared the documents of the two commits. This is the verdict on each difference, from reading the current documents and code unless a check is named. The brief's five promises outrank the documents.

## Restored

| Earlier wording | State |
|---|---|
| A 200 for a part means that it is saved | A lone replica now withholds an entry until a second disk marks it (LOSS-9). Video under such an entry can still be marked provisional, and its frames outlast the loss of that disk |
| `up` writes `cluster.json` atomically and stops every process on a signal. A restarted node has its addresses | The behaviour never changed, and the guide says so again. One run on 2 cores was ready in 4 s, and left none of 15 nodes after SIGTERM |
| A misspelled safeguard is an error | Unchanged, checked once, and documented again |
| Drifting audio stays within 0.6 frames | The documents now say one frame, which is what the brief asks and `TestAudioFollowsADriftingClockOnItsGrid` checks |
| `livedge check` reads any history | It checked one that 5237dcef had written. Older ones were not tried |
| Events arrive in order | Recovered events are delivered in `sequence` order again (WRONG-31) |

## Narrower, because the earlier wording conflicts with a stronger promise

| Now | The conflict |
|---|---|
| Two silent replicas leave a channel off air | They may be continuing the show behind a partition. A third replica that started a generation would give one time two contents |
| Expiry waits for the archive, and a deleted channel stays in it | Expiry on time would lose media that has no other copy. The archive is the operator's own store |
| Drains wait for the archive and for webhooks | The same |
| A restore suspends stream keys, and refuses a copied `registry.log` | A backup cannot know which keys were revoked after it |
| Without a registry quorum, recordings need a majority of replicas, and channel reads get 503 | One replica cannot rule out a deletion, and would answer wrongly |
| A draining site redirects | A drain that kept its joins would never end |
| A push viewer gets frames before their part is saved | Under the default policy each of those frames is flushed in two regions, which is the brief's meaning of saved. `immediate` is a channel's own choice |
| Late frames are in no element of `parts` | They are in no part. The file's own checksum covers them |
| `Viewer.Run` with `OnTimedEvent` can return five minutes after the end | Only while it lacks events of the show and no edge supplies them. Returning would lose bids silently |
| An event can arrive after its picture | An event waits for its saved entry, and a streamed picture does not |

## Narrower in detail, and within the brief

- A segment is unlisted at up to 4.85 s for a lagging host. P2 says 5 s.
- An origin stays if no replica is under 90% load. A move would overload its target.
- A viewer of single frames counts twice against `capacity.viewers`, and a machine that is 85% busy redirects. Both define full, and the second only redirects to a node that has room.
- A site is degraded only by viewers that are late by `delivery`. The others are reported in `late_by_cause`.

## Open

| Earlier wording | Known issue |
|---|---|
| A pause of 300 ms stalls a viewer, not one of 175 ms | LIVE-14 |
| Audio never waits behind video | LIVE-5, over LL-HLS with HTTP/2 |
| A repair ends in less than `retention` | LIVE-29. A node that live media fills repairs at 1/256 of its live rate |

## Exceptions that 5237dcef added

| State | Exceptions |
|---|---|
| Fixed | A fifth rendition loses a keyframe interval. Viewed frames are lost if no host returns within 5 minutes. Backlogs expire under load. 2,000 streamed channels collapse the regional tier. Viewers get a frame twice |
| [Known issues](../docs/known-issues.md) | Upgrades from 0.4.0, estimated capture times, a repeated `id` after every copy is lost, resumed downloads, restores, stale nodes, replays in caches, SRT's plain key, stock players, and the misses of time |
| Limits of the design, which stay documented | Unarchived media goes when the store fails until the disks are 85% full. A closed seller's page loses its unsaved frames. SRT and WHIP hosts lose frames with their node. The audit log omits reads. Push viewers can have frames that others get as filler |
