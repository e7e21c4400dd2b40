# Export by frame identity

**Problem.** The export of 65ef63e overlaid generations by time, and recognised a frame by five time tolerances and `bytes.Equal`. A design review, by a model, traced 18 bug files and 9 losses to that inference. LOSS-10 and the repeated pictures were still open. The plan also kept every entry of the range in memory.

**Decision.** Entries name every frame by session, track and number, in parts and in backlog records. The export sorts those runs by number, takes the first saved copy of each frame, and puts it at the publisher's decode time. A missing number is a loss, and a wait between consecutive numbers is the host's. The options below were compared on paper unless they have numbers.

## Finding late frames

| Option | Why not |
|---|---|
| Probe the backlog slots of every entry | An absent slot costs two replicas' answers, ten times a second of media |
| Look ahead by a constant 6 minutes | 1,800 entries with their audio for each export and track, and a frame later than the constant would be dropped silently |
| Keep every run of the first scan | Grows with the range |
| **Keep the smallest frame key of each block of 64 entries** | Chosen. The second scan releases a run once no later block has an earlier one, so the look-ahead is what the data needs |

With every tenth entry a minute late, the live heap was 3,486 KiB for 15 minutes of audio and 3,551 KiB for 4 hours. An hour of audio that is all backlog takes 0.41 s from memory.

Each track scans the index on its own. One shared scan would buffer the audio for as long as the video is silent. The price is up to four scans of the index in place of two, and 6 minutes of entries after `to` in place of one.

A first version required every later scan to find the first one's entries. At the edge of retention each scan starts later, so such an export failed at every attempt. A reproduction case with 30 s of retention showed it. A scan may now skip entries at the start of the file.

## Time

Frames are ordered by number and not by decode time, because the hosts and entries of earlier releases have decode times that jump. For the same reason a frame keeps the file's shift while its capture offset stays within the protocol's 1.5 s, whatever its discontinuity number. That check selects a position. It never decides whether two frames are the same.

## Old data

| Option | Why not |
|---|---|
| Convert every old entry for the new merge | Late parts have no numbers. It would repeat the old inference in another form, with new mistakes |
| Give old entries to the old reader, and new ones to the new | At a failover, the new origin saves frames that lie between the old one's |
| **Split by session** | Chosen. The frozen reader exports a session that only old origins wrote. In a session that spans an upgrade, old on-time parts have numbers, and old late parts are tried only where numbers are missing |

Before the change, the export tests of 65ef63e recorded their logs and results. 194 logs with 251 exports are kept, and every file and manifest is still identical. Almost nothing could be cut from the old reader: each branch serves something that a released origin writes.

The first version of the mixed reader had four faults, which no synthetic test showed:

| Fault | Found by | Fix |
|---|---|---|
| Late pictures counted as following a loss unless their `frame_num` was readable | The audit's rolling upgrade after a host's stall | Numbers, times and adjacent entries decide first |
| An old origin dates a part's first picture before the previous one. That track then waited for the other to leave the clock too, so video followed all the audio, up to 40 s late | The media tester, a model | A picture that overlaps by less than a part keeps its presentation time. A track waits only until the other reaches its position |
| A picture was dropped if its successor had been moved to its decode time | The media tester | Adjacent old entries are in order |
| A range inside old late parts was empty, or lacked its keyframe | The media tester | In such a session, the search reads the merged frames |

**Size.** The old package had 1,997 lines. The new one has 1,442, or 1,919 with its input and output packages, which the old reader shares. That is almost no gain, against the plan: about 1,100 lines of inference went, and streaming, filler by frame and the handover between the two readers came.

## The test

`test/frames` connects the real publisher, cutter, replication state machine and export in virtual time, at about 50 seeds a second on 8 threads. The nodes' message handling is a copy in the test, because the transport needs real sockets. Goroutines are not scheduled by the seed, so a failure may need several runs.

| Found | In |
|---|---|
| A range whose end cut a backlog run reported a loss | Export |
| A range that started between a show's first keyframe and its presentation lost its first pictures | Export |
| A pause just after a range's first picture had no gap | Export |
| Frames of a slot that was lost in overlapping restarts were never acknowledged | Origin |
| A jump of -138 ms with audio 0.8 s behind put the tracks 0.84 s apart | Publisher |
| After a backlog overflow, the rest of a named part was never acknowledged | Publisher |

The ported unit tests found two more. A bid was taken for one before a clock step when a new generation cut old frames on time, so entries' write times now decide that. A range in a pause of the video had no picture.

The media tester found a range that started in the overlap of two hosts at the second one's keyframe, since the test's hosts never overlap. An end-to-end test required an excerpt to be a prefix of the whole file, so each part is one fragment and a range ends with a whole entry.

Wrong guesses: the first version of the test had no network delay, and its publisher then sent no video at all. It also required exact positions around a step of the timestamps, which the publisher filters as jitter for up to half a second.

Fourteen planted mistakes, one at a time, fail this many of the 150 default seeds:

| Mistake | Seeds |
|---|--:|
| The export keeps duplicates | 65 |
| It does not wait for later backlog records | 22 |
| It does not scan past the range | 26 |
| It ignores missing numbers | 5 |
| It leaves out silence | 84 |
| It reports no gap | 42 |
| It places bids by their entry | 139 |
| A part's composition shift is not undone | 81 |
| The cutter acknowledges video with its entry | 41 |
| It repeats acknowledgements of unsaved parts | 12 |
| It drops a run's last frame | 71 |
| It shifts late audio by 64 ms | 59 |
| The publisher maps each track's jump alone | 17 |
| Replication reports a part before it is saved | 25 |

"Ignores missing numbers" survived at first, because no schedule lost a frame. A fifth of the seeds now have a publisher whose backlog overflows.
