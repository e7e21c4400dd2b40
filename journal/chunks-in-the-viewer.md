# Chunks in the Go viewer and the checker

## Problem

Every position in the viewer and in the checker was a part index. A chunk precedes its entry, so it knows only the lowest index that it can belong to, and it may already have played when the entry arrives.

## Options for the checker

| Option | Result |
|---|---|
| Assemble chunks into parts in the load generator, and keep the checker | Rejected. Playout would be reported before its part, and frames of an origin that never writes the entry would not be checked at all |
| Trust the frame numbers in the chunk's header | Rejected. They are the system's own claim |
| Follow the stamps in the frames (chosen) | Indexes are still checked, by the message that ends each part. Frames are checked on arrival, and playout is matched by timeline position |

A chunk has no canonical bytes, so content is compared by frame: each frame's hash must be the same in every chunk, part, probe and read-back. The key is the stamp's capture time, since a second publisher repeats the frame indexes. Parts are now hashed twice. `checker/frames_test.go` plants repeated, skipped and changed frames.

## Decisions in the viewer

- **One message still ends each index.** That kept the planner, the hedges and `from` as they were, at about 10 bytes a part. Frame numbers only trim the first part of a response.
- **The buffer merges the chunks of an index.** It reports five spans a second for each track, as before, and changes the rate as often.
- **A copy is hidden from the trace only if another connection delivered it first, and it is in order on its own.** A response starts at the position that its request named, so an edge that ignores that position is reported. An edge of an earlier release is told apart by entries without a session.
- **`OnPart` alone selects whole parts.** A program that records parts would otherwise have lost most of the media without an error.
- **The chunks of a part are one transfer.** A frame of the lowest rendition is two packets, which measure nothing.
- **The end of a part has no bytes.** After a failover, a burst of those looked like a transfer at rate 0, and stepped the viewer down.

## Cost

With two responses, single frames and an emulated round trip, a viewer at full payload cost its generator about 2.2 ms a second, where it had cost about 1 ms. System calls were 26% of the profile, reading stamps and hashing 4%, and the checker 4%. So the checker was left alone, and `load.EstimateViewerCores` adds 1 ms for push, which starts more processes.
