# A frame has one identity and one time

## Problem

A design review by a model traced 23 of this journal's 44 losses to one cause: the origin and the export inferred what the publisher knew. A stored frame had no number. Late frames filled earlier slots by time, so two origins built different parts. Each origin inferred timestamp jumps from frames that its successor never received. Every fix added a case, and LOSS-10 stayed open after eight of them.

## Decision

The publisher fixes each frame's number, decode time, capture time and discontinuity number. The origin adds one offset and has one question: is the frame before the end of the timeline? If not, an entry names it in a part. Otherwise a later entry names it in a backlog record. [docs/protocols.md](../docs/protocols.md#media) and [docs/storage.md](../docs/reference/storage.md#payloads) have the formats.

## Options

| Question | Options | Why the chosen one |
|---|---|---|
| Where does a backlog record go? | Any free slot near its frames' time; **a slot of the next entry, which names it** | The first was written and dropped within minutes. It needs a quorum read for each inherited slot, a retry when another origin has used the slot, and an export that probes 3,600 slots. A named record has one possible content, and the export plans from the index |
| Which tracks hold the records? | A ninth track; **the unused slots of audio and slate** | Earlier releases reject a ninth track, and their relays ignore those two |
| What carries a backlog after the show's end? | Keep the show on hold until it has drained; **entries that are both a hold and an end** | Viewers would hold for minutes on a slow uplink. The first such entry waits 2 s, so that they finish the show |
| Does a discontinuity number change the offset? | Yes, after all tracks have reached it; **no** | The first was the plan, and needs the old wait for lagging tracks. The publisher keeps one decode axis across a jump, so the number only forces a cut. Tracks of one entry may then differ, so each part states its own |
| How do earlier releases read the new state? | A new version byte; tags in the old lag field; **protobuf fields after a version 1 state without an offset** | A new version keeps an old origin off air. With an offset, an old origin would fill the new entries' slots by time |
| What does an entry store of each frame? | Only the first frame's times; all times; **every decode time, and the first capture time** | Decode times as second differences take about a byte each, and make a part independent of what a host resends |
| A 60 s gap in which no origin ran? | 300 hold entries at once; **one, with a discontinuity** | The burst comes on every channel at once, at the priority of audio |

## Results

| | 65ef63e | Now |
|---|--:|--:|
| Lines in `timeline`, without tests | 3,642 | 3,107 |
| Named durations there | 31 | 27 |
| Cutter time for a second of a 4.26 Mbit/s ladder, three runs on a busy machine | 470 to 496 µs | 406 to 627 µs |
| Index record of that ladder | 1,889 bytes | 1,961 bytes |
| Expected failures of LOSS-10 in `timeline` | 2 | 0 |

The time and the size are from `go test ./internal/ingest/timeline -bench Cutter -cpu 1`. Most of the remaining lines plan live cuts, which did not change. The inference was `shift.go`, `adoption.go`, `undeclared.go`, `other_format.go`, `discontinuity.go`, the old `backlog.go` and most of `slot.go`.

## Wrong guesses

- **A discontinuity at the first frame with a higher number.** With a lagging track, that gave two discontinuities 10 ms apart. It now starts once no track continues with a lower number.
- **A skipped gap as long in capture time as on the timeline.** After a burst, hold entries got capture times 5 s in the future.
- **An inherited slot can always be filled.** Seed 3727 of `test/frames` restarts two replicas in turn, which makes a slot lost for good. Its frames were never acknowledged. They now go into the backlog.
- **An acknowledgement of late frames can name their entry.** A program that read that index from the parts route got 404, or the entry's live frames. Backlog records now have an index range of their own there.
- **A new origin can give all resent frames of an old host to the sequencer.** Its tracks resume on either side of a jump, and 1 to 2 of 50 such recordings were out of sync by its length. Frames that an earlier origin has received are now placed by capture time, and none of the same 100 was.
- **An old host's discontinuity numbers order its frames.** A new generation has no tail, and numbers from 0 again. After any earlier jump, 18 of 50 recordings were up to 24 s out of sync. Starting each generation at a higher number broke the export of resends with other capture times. The export now compares numbers only within a generation.
- **A jump to the live point needs no hold entry.** The checker reported frames that viewers skipped without a signal.

## Limits

- A host of protocol version 1 is normalized by each origin anew. After a jump and a failover, its frames are placed by capture time.
- An origin of 65ef63e that takes over starts a discontinuity, and discards the frames that are over a second older than the timeline's end. They were not acknowledged.
