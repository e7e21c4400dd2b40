# Chunks at the edge

## Problem

A viewer gets frames from two sources: chunks, which are early and can stop at any time, and parts, which are late and authoritative. It must get each frame once, across lost chunks, failovers, reconnects and rendition switches, and the cost for each viewer and frame must be little more than one write.

## Design

- **A response keeps a cursor for each track:** session, next frame number, and end on the timeline. Numbers order the host's frames, and time orders filler, which has none. An entry names its frames, so the edge knows that chunks have covered a part without waiting for that part.
- **An empty part message closes an index.** Players keep their accounting by index, and a stale position in a request is harmless.
- **A chunk is sent only if it continues the cursor.** A lost chunk, a join, a slow viewer and a busy node then need no state of their own: the part fills the hole, and the list of recent chunks continues from its end.
- **Chunks are not in the channel's view.** Publishing a view decides outcomes and listings, and may wait 40 ms for video. Each track has a list that readers load without a lock. A chunk has its access version, and is sent only under a view that has reached it: the view of a channel that has just become private can be older than the list.
- **A response wakes once for each video chunk.** Audio, entries and status wait up to 40 ms for it. A poll whose view is unchanged looks only at the two lists, and allocates nothing.
- **A busy node lengthens the time between those wake-ups** instead of packaging longer chunks, so all viewers still share one packaging. It grows by 100 ms a second. A step to whole parts would stall every player at once, since they keep about 100 ms of buffer.

## Rejected

| Option | Why not |
|---|---|
| Resume by time alone | A new origin can list the same frames at other times |
| Resume by number alone | Silence and repeats have no number, and would overlap the frames that were streamed |
| After a gap, wait for the keyframe's part | A rendition switch would arrive 200 to 300 ms later than the chunks before it, which is a stall |
| Defer chunks whose access version is unknown, like entries | 120 chunks a second would evict the deferred entries. The part has the same frames, so the chunk is dropped |

## What the property test found

The model feed loses chunks and parts, delays entries and video, writes holds with and without a new offset, fills audio with silence, withdraws renditions, stalls the reader, and reconnects it to a lagging edge after any message. The first 100 cases passed. With 4,000:

| Case | Failure | Fix |
|--:|---|---|
| 209 | An audio skip without a signal | The test was wrong: a chunk between a hold entry and its silence consumed the signal. Its stricter replacement also checks that decode times rise |
| 3 | With that check: a lagging viewer got a deposed origin's chunk after the new origin's part, at an earlier time | An entry that lacks a track drops that track's chunks. Audio chunks never start before the cursor |
| 1,688 | A substitute's keyframe repeated pictures that a new origin had listed again | Frame numbers are per track, so the cursor also has the capture time |
| 2,068 | The same after a reconnect, which loses that time | Not fixed. It needs a new offset, a reconnect and a switch with no frame between them, and repeats a few pictures |

A repeat in the audit's rolling upgrade was first blamed on chunks. That viewer requests none: the frames were in two saved parts.
