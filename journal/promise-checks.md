# Turning the promises into checks

## Problem

The promises are sentences, and several of their terms ("healthy", "no path", "when the response starts", "a recorded cause") have more than one reading. A lax reading hides bugs. An unsound one blames the system for the test's own delays, and then nobody believes the checker.

## Decisions

| Term | Chosen | Rejected |
|---|---|---|
| Delay | Wall time of playout minus the capture time stamped in the frame's bytes | The player's own estimate, or the entry's capture time: both are the system's claims |
| Healthy | From the schedule. A remote origin's loss excuses 5 s, not the rest of the run | Excusing a whole fault would leave a channel unchecked after a permanent loss |
| No path | Only a cut-off region, a silent host, or a cap below the need. A lost edge site leaves a path, since other sites exist | Excluding a lost site's viewers would hide slow failover |
| Age of a response | Arrival minus the last mile's delay on a clean link; the request's time on a link that can queue | Arrival time everywhere blames the edge for a queue in the last mile |
| A gap's cause | A ladder step is always permitted, because its samples are infinite anyway. An outage or a catch-up needs a fault in the schedule. `healthy_gaps` counts every unexplained gap, and `forced-moves.yaml` requires 0 | Accepting any named cause lets a stall from a move pass as a catch-up |
| One content for ever | Every part against a 12.8 s ring shared by a process's viewers, and a sample across shards and against the read-back | Every hash for the whole run: 40,000 a second at full load, in every shard |
| Bitrate that a capped link allows | The best rendition at which all channels expected to cross it fit | An optimal mix of renditions would be higher for popular channels, so the share is somewhat generous on capped links |

`P4.video_return` is stricter than the promise's words. It counts from when the lowest rendition has a path, and delay or loss alone always leaves one, so video that stays away through such a fault is a violation even if it returns soon after the fault ends. That reading found a publisher that took a longer route for a queue, so it stayed.

## Mistakes in the checker

Each was found because it reported a violation that the record did not support.

- It remembered 16 gap signals. An edge signals a long gap one part at a time, so the first signals were gone when video returned, and the gap was reported as an unsignalled skip. Adjacent signals now merge.
- It ignored composition offsets. When a cut falls between two frames, as at 15 fps with 32 kHz audio, it reported video 67 ms out of sync.
- It counted video that resumed after audio-only as a skip, on top of the audio-only samples. A skip is now a jump that is longer than the pause before it.

A run that showed 1,957 parts with two contents was the experiment's fault: the binary was replaced during it, and a restarted node spoke a changed wire format. It did show that the format's version had not been raised.

One check was too lax: any host event excused missing or repeated frames near it. Now a suspension excuses only missing frames, a second publisher both, and a reconnect nothing.

## Second reading of the corrections

A model that wrote none of them compared each correction with the promises (a model-made review). Two had become laxer than the check that they replaced. Each has a test in `checker_test.go` that failed before its fix.

| Correction | As strict? | Action |
|---|---|---|
| Adjacent gap signals merge | No. Only the first signal's cause was checked, so a gap that began in a fault could continue for ever after it, and `healthy_gaps` missed it | Every signal's cause is checked until one is unexplained. A gap still counts once |
| Composition offsets | Yes. The stamp is the capture time of the presentation time, so a wrong offset shows as misalignment, and ages only grow. It reads the first frame of each part | None |
| A jump during a pause is no skip | No. It relied on the pause making a sample infinite, but a sample may lack one frame: two missing frames across a sample boundary went uncounted | The pause excuses the jump only if it is longer than twice a sample's tolerance |
| Both ends of a link fault count alike (bfc3377) | Yes. The result had depended on which end the file named as `target` | None |
| Viewers outside a fault may be 50 ms slower than before it, in place of a p99 of 770 ms (13ff34c) | Only if the earlier p99 is 720 ms. That window follows the joins, and a high value in it would forgive any harm | It is limited to 850 ms, so the effective limit is from 770 to 900 ms. No run without faults has shown that the window is representative |
| After a partition, the emulator resumes a connection with one segment | Yes. It had charged up to 16 segments to a cap as one unit, which stopped a 207 kbit/s link for 890 ms. The same bytes are still charged, and no check changed | None |

## Is `mobile-viewers.yaml` feasible?

A first simulation, with independent bandwidth draws every 10 s, said that no ladder could reach both 80% of the bitrate and 4 switches a minute at p95, and the workload was about to be relaxed. The scenario's bandwidth is a correlated random walk. On its real traces, an ideal ladder that knows the bandwidth gets:

| Steps up | Bitrate share | Switches a minute, p95 |
|---|--:|--:|
| at once | 1.00 | 5 |
| while under 4 switches per elapsed minute | 0.95 | 4 |
| while under 3 | 0.92 | 4 |
| never | 0.81 | 3 |

So the workload stayed as it was.

## Third reading: what the checker excused and the promises do not

Each row has a case in `checker_test.go` or `capacity_test.go`.

| Excused | Now | Rejected |
|---|---|---|
| A site with a CPU or memory limit, or with half of `max_viewers`, could refuse at any load and time | Full is derived for each second from the offered load and a capacity that the scenario states | The node's CPU metric: it is the system's own report. Counting sessions as they run: shards would disagree |
| Egress that was short at the top rendition made a site full. Egress that was short at the lowest removed every sample of the run | Egress is full only at the lowest rendition, and admitted viewers always have a path | |
| Any cap that touched the path was "no path" | Only a cap that encloses the viewer or the host, in the direction of the media. With a detour, the lowest rendition must arrive | Requiring the top rendition over a detour: each site would pull its own copy, which adds load to a fault |
| A lost regional site's edges, and a lost edge site's viewers, were unhealthy for the rest of the run | 5 s after the loss and after the return | |
| `upstream` and `slow_reader` gaps needed no fault, and any impairment explained any cause | Each cause needs a fault that can produce it | |

Still lax: a slow node marks its whole site as unhealthy, since only the system knows which node served a viewer. Thresholds with `every_second` state the recovery instead.

| False alarm | Cause | Now |
|---|---|---|
| `P1.content`, seven times in one invalid run | The host discarded an audio frame in the middle of a part, which was acknowledged as two ranges. Each was compared with the whole part | The ranges are joined first |
| `P4.alignment` when a publisher is replaced | The old publisher's last audio frame crosses the cut. It was found by reading and shown on a constructed history: 88 replacements on a real cluster did not produce it | An overlap of at most one audio frame is skipped there, and the next audio part is compared |
| Egress after a redirect | The generator charged the home site | It charges the site that sends |
| `P5.admission` for a redirect within a healthy site, and P4 and P5 for a viewer that a full site refuses | The promises permit both | The refused time is still infinite in `delay_ms` |

## Limits that were loosened, and restored

| Test | Loosened | Now |
|---|---|---|
| `flapping-link`, `regional-degradation` | Other regions' p99 of 770 ms became 770 to 900 ms (13ff34c) | 770 ms again, beside the limit on the rise. The scenarios were not run again. In `regional-degradation` that limit was wrong: the fault makes Dallas save 92 ms farther away and Frankfurt 32 ms, so those round trips are now added while it lasts |
| Browser tests without `-measure` | Three limits of 2 s were removed and one became 3.5 s (6d76c76) | All four are 2 s again. One run passed, with audio gaps of at most 46 ms |

Two changes are not undone. `TestControlledHLSJSHoldsItsDelay` throttles the last mile only with `-measure`, because hls.js sometimes stalls before it reaches the slate. The ingest test of an outage keeps its host on one origin (4f1d50a), which avoids a real bug: a change of state during a handover sends no webhook.

## Fourth reading: review of those corrections, and of the changed tests

A model that wrote none of them (a model-made review) compared each change since c83c650 with the promises and with the check that it replaced: the checker, the scenario files, and every removed line of a test.

| Correction | As strict as the promise? | Action |
|---|---|---|
| A gap needs a matching fault (30db9e1) | Yes. `expired` and `catch-up` are now also explained by egress that may be 90% used, which is slightly earlier than before | None |
| A cap with a detour leaves a path (67c495c); a replaceable loss excuses 5 s (76f5fcf) | Yes, both stricter. The test's pause of 20 s became 4 s so that its gap still lies inside the excused time | None |
| Full is derived from the offered load (aea96f6, 0c46e97) | **No.** A site's displaced viewers were the most that it had ever had, and counted at every other site until the run ended. After a short fault or a crowd that had left, any site could refuse | They are now at most the site's present viewers. `capacity_test.go` has the case |
| A redirect within a site (63fde81) | Yes. The next answer must come from the same site | None |
| The redirect count restarts after any answer (fbe46ed) | Yes. Every request after a session's 200 is a reconnect, which may not be redirected at all | None |
| Refused viewers (a7ac39e) | Yes. They leave the healthy delay and the bitrate share, but stay infinite in `delay_ms`, and only a site that may be full excuses them | None |
| Alignment at a replaced publisher (d63b291) | Yes. It skips one audio frame of overlap, only near a scheduled replacement | None |
| Joined acknowledgements (42f8cb2), egress of the sending site (34fcc06), slow disks and `max_kbps` (446bad6, fbe46ed) | Yes. A disk cap lowers the expected rendition only if every disk has it, and no shipped scenario sets `max_kbps` | None |
| `regional-degradation`: 50 ms plus the forced round trip (253e755) | Yes, as the limit was restated | None |

The eight scenarios that came with bug reports have the limits, workloads and seeds of those reports.

| Changed test | Verdict |
|---|---|
| The replication simulation accepted a sealed stream in place of progress | **Looser.** Any seal passed, and 16% of the schedules started two replicas as restarted, so they sealed at 0.1 s and saved nothing. A seal now needs concurrent restarts or overlapping losses. That at once showed a real fault in 1 of 1,000 schedules: one restart during a drain sealed the stream. Fixed |
| The same simulation's `mayBeGone` | As strict as P1: it excuses a missing part only after overlapping faults |
| An origin's loss may pause an edge's feed for about 0.5 s, in place of no pause | Accepted. No pause needed a second copy of every channel, which the link budget forbids. P4 allows 2 s |
| Audio on a link may arrive out of order | Accepted. Datagrams deliver it unordered, distribution orders it by index, and the audit checks the order at the viewer |
| The tests of the TCP link, its rate controller and the per-channel detours are deleted | Each has an equivalent: `link.TestFaults`, `TestPartitionIsDetectedAndHeals`, `FuzzReceive`, `TestSharesConvergeByPriority`, `TestBackloggedPeerGetsNoFetches` and `TestCapOnTheRegionalSiteAloneIsBypassedUntilItEnds` |
| A drained origin's successor may be either follower; replacements start at 3 to 4 a second in place of exactly 4 | Accepted. Neither is promised, and the upper bound stays |
| Malformed RTMP media is refused only after it has lasted | Accepted. One bad packet must no longer end the connection |

### Tests that were loosened afterwards

All but the last two are tests of new code, changed together with the mechanism. All but the pacing tests were reported to their authors.

| Test | Change | Against the promises |
|---|---|---|
| `TestImpairedSiteSendsViewersToAHealthyOne` (bd56e3b) | 1,000 viewers leave a late or audio-only node within 13 s, not 5 s | **Looser than P4**, and restored to 5 s: a site whose nodes are all impaired moves its viewers at the old rate. One impaired node beside a healthy one still moves only 5% a second, and at least 100, so above about 500 viewers video can stay away for longer than P4 allows |
| `link.TestFaults` (ed55999) | The worst audio delay may be 1.5 s plus half the round trip | Within P4 |
| `TestEveryMessageArrivesOnceAndIntactOrIsReported` | A third of the messages must arrive under random faults, not half | That bound only keeps the test from passing on no sample |
| `TestPacketSizeFollowsThePath` | Video may be withheld 1 s longer after a change of MTU, and packets under a cap may have 8,800 bytes, not 1,500 | Within P4; the audio limit of that case is unchanged |
| `TestSharesConvergeByPriority` (728c26e) | A near link beside a far one gets 80% of its lowest renditions, not 90% | No promise covers it, but it weakens the order of priorities |
| `TestCapOnTheRegionalSiteAloneIsBypassedUntilItEnds` | The detour may take 4 s, not 2 s | Within P4's 5 s |
| Three pacing tests of `playout` (64757ad) | The delay is compared with its own earlier value, not with 780 ms | They test recovery, and another test still fixes the steady delay |
| `TestRelayLeavesALinkThatDelaysAudioWhileAllLinksShedVideo`, of c83c650 (e79a886) | The relay must now leave only if the replica also lacks CPU time | The old behaviour added load to a capped link. The audit's faults `deep-queue` and `lossy-links` check the promise instead |
| `sobel-reduced.yaml`, of c83c650 (9fa83d1) | Half the audio and video bitrate, and 300 s in place of 139 s | A lighter workload, so its results do not compare with earlier ones |
