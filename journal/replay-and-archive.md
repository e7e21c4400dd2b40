# Replay and the archive

**Problem.** An ended show's playlist was 404, a recording could not seek, and history existed only as three copies on regional disks. The targets were a show archived within 60 s, a seek within 500 ms in two hours, no memory growth, and at most 15% more regional CPU.

## One catalog, folded from the log

| Option | Why not |
|---|---|
| One long export for each show, cut into segments | Late frames come for 6 minutes. The export would lag as long or miss them, and its state does not survive a failover |
| One export for each segment | A range starts at the previous keyframe and ends with a whole entry, so neighbours overlap. Each also scans 6 minutes of index |
| Segments as concatenated live parts | They have filler where late frames belong |
| **A fold over index records that gives boundaries, and a pure function from saved slots to a segment** | Chosen. A late frame changes a segment's content and no boundary, and any replica continues from any copy |

The segments share `recording.Run` with the export, which names and reads frames. They do not share its layout, which depends on everything before it in the file.

The virtual-time schedules of `test/frames` check the archive too. 2 of the first 150 seeds had a frame twice: a session had spanned two shows, and each late run went to the nearer show, so two copies of a frame could go to both. The session is now divided at one decode time. 700 seeds pass.

## MPEG-TS

The first plan was fMP4, as in live HLS. ffmpeg 5.1.9 cannot seek in it: on ffmpeg's own output, `-ss` 1, 9, 30 and 50 all gave "Invalid NAL unit size". MPEG-TS also needs no initialization segment for a change of format.

| Writer, 4 s at 2.5 Mbit/s, busy machine | Rate |
|---|--:|
| mediacommon on go-astits | 227 MB/s |
| Our own, 150 lines | 1,034 MB/s |

The library alone would take 2.3 ms for each second of a channel, about what all of archiving takes now. It stays as the reader in tests.

## Recordings of archived time

A disputed clip must keep its checksum after it expires, so the export has to read the same slots. Archiving them beside the HLS would double the store. Rebuilding entries from the segments would change the bytes. A source file therefore has the slots with a hash in place of each NAL unit that the segment has. Audio and late video are stored twice.

## CPU

Profile of one regional node with 12 channels at 4.3 Mbit/s, 24 s, S3, one run each on a busy machine. It counts the shows package, the HTTP client and the garbage collector.

| Step | CPU time |
|---|--:|
| First version | 1.55 s |
| The source file takes the written frames from the builder, in place of parsing the segment again (0.35 to 0.06 s), and segment buffers are reused (0.32 to 0.15 s) | 0.81 s |

Before that change, a cluster with 8 channels took 12% more with S3 and 16% more with a directory. Most of the cost was new memory and not the muxing. [The manual](../docs/reference/replay.md#measured) has the cluster's figures.

## Wrong guesses

- **An empty catalog for every channel** would let two replicas prove that it never had a show. With 10,000 idle channels that took 35% of a node's CPU after a start. Now one mark on each disk says that the node has seen its peers' lists.
- **A deleted channel can be finished from the cataloger's own disk.** The second tester, a model, restarted a replica that had missed 29 s, after the deletion. It archived slates. The cataloger now asks every disk, and takes the copy of the highest epoch.
- **An entry's times are those of its frames.** Entries of release 65ef63e only estimate them, and the same tester found a keyframe in no segment. The named times now select the segment. Without that, 26 of the stored logs of that release lack a keyframe.
- **What is within `retention` is in the log.** Not after an operator raises it: clips of archived time answered 404.
- **A catalog is safe on three disks.** A script that replaced them in turn, each after `/readyz`, lost 3 and 8 of 20 catalogs, and a restore lost all. Readiness now waits for them, and the archive has a list of its shows.
- **The peak is the largest sum of one second.** Two viewers gave 3. Leaving out the viewers on hold, and requiring two seconds, gave 2.
- **Figures may be copied within 2 s.** A test read them, killed the node, and read smaller ones. A list now copies them before it answers.
- **A generic cache can assert its value's type.** A failed load of an interface value panicked, which crashed a regional node when the store lacked a file. The seek measurement found it.

## Thumbnails

An edge that made them would subscribe to the channel, so a page of 50 channels would pull 50 streams over each backhaul. The cataloger has the parts on its disk, and makes one picture for all sites. With a keyframe interval over 3.5 s no keyframe is young enough for long, so it decodes on to the newest picture.

## The length of recording.mp4

A `sidx` or a duration in the header would change every checksum. A dry run for the size would read everything twice, and fail at the edge of retention. So the export goes to an unnamed file, which serves any range.

Keeping the first scan's records in memory would save up to three scans of the index. It failed three tests of the export, one on memory and two on entries that vanish between scans, and was dropped. A scan is about 2% of the bytes, and a range request now needs none.

## A playlist that went back

A tester, a model, paused a channel's first replica for 12 s. For a second after it resumed, it listed 2 or 3 fewer segments than another replica had, because its own log did not yet know that it was behind. Each listing of a running show now confirms the log's end with the replicas, and concurrent requests share one scan. Confirming only once a second was rejected, because two replicas could then still differ by a segment. `TestReplayPlaylistDoesNotShrinkWhenAPausedReplicaResumes` failed in 2 of 3 runs before, and in none of 3 after.

## Memory still grows with a show

The target was no growth, and a two-hour show takes 285 KiB on each replica: 162 bytes for each of 1,800 segments. It is bounded at a computed 3.4 MB, because a show is divided after 24 hours.

The playlist of a running show names every segment, at 78 bytes each, so serving one rendition's takes 137 KiB by itself. The part log keeps 2 MB for each channel and hour of retention, which is 14 times the catalog.

| Option, rejected by reasoning | Why not |
|---|---|
| Move settled segments to the archive | A running show's replay would then need the store, and a cluster without one gains nothing |
| Keep them in a file | Each playlist request, once a second, would read and decode it |
| Pack them to about 16 bytes | It still grows, and changes the stored format to save 7% of a channel's index memory |
