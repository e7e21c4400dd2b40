# WRONG-21: a recovered backlog part can give a URL a second content

**Found by** the author of the [LOSS-9 fix](loss-9-disk-loss-and-restart.md), a model, as a risk of that fix. It is shown in the simulation only.

**How it shows.** The origin a goes down with a part that only it holds. The host sends other bytes under the same frame numbers to b, which the publish protocol forbids. b and c save and serve that part, and both then return with disks from before the failover. The stream is sealed, and a's part is saved in the same slot.

**Cause.** The three disks are then the same as after a restart of all replicas with a backlog, where the part must be saved. The entry names the part's frames, but not their bytes.

**Fix.** A video frame's announcement has a checksum of its data. The entry has a digest of each part's checksums, timestamps and configuration, and every origin discards frames that contradict it. A sealed stream saves only such parts, and repeats whose picture is in the entry.

| Option | Why not |
|---|---|
| Put the part's hash in its entry, and refuse other content | An entry names frames from their announcements, before their data arrives. Parts without a hash would be discarded again |
| Record each election in the registry | Failover must work while the registry is down |
| Undo the LOSS-9 fix | A restart of two replicas, which is within the fault model, would lose the backlog again |

**Cost.** 8 bytes for each video frame on the uplink, up to 13 for each rendition in an entry, and one more hash of the video on the host and on the origin. Earlier releases ignore both fields. The stranded backlog of an earlier publisher is treated like a late part: recordings have it, and its URL answers 503. The digest has 31 bits, which detects a faulty host but not one that searches for a collision.

**Tests.** `digest_test.go` in `internal/ingest/timeline` shows that a determined slot gets no other content, and `TestStrandedPartIsSavedOnlyIfItsEntryHasADigest` that no other slot is saved. `TestTwoOldDisksGiveAStrandedSlotNoSecondContent` appends below the cutter, and now uses a slot that is not determined.
