# Audit

`test/audit` checks the promises from outside. It was written from the docs, without any of livedge's code except the public `client.Publisher`. It has its own push and LL-HLS viewers, MP4 parser and checker. Judgements that come from reading are model-labelled.

```sh
go test ./test/audit                                                   # six faults, no time limits
go test ./test/audit -run Promises -v -timing -faults single -seed 4   # each fault within the model
go test ./test/audit -run Promises -v -faults all -spare-region        # also those beyond it
go test ./test/audit -run Promises -v -timing -cluster DIR/cluster.json -duration 100s
```

Rules that hold on a machine of any speed are always on. `-timing` adds the time limits, and the rules that rest on a deadline or on cluster time.

## Workload

- Native hosts at 15, 24, 30 and 60 frames a second, with keyframes every 1 to 4 s, audio at 16 to 48 kHz, two renditions, and clocks that are up to an hour wrong. Each frame's bytes follow from its number.
- One ffmpeg host over RTMP, with B-frames.
- Push and LL-HLS viewers over HTTP/1.1 and HTTP/2, which change their edge every 1 to 9 s.
- API clients that read acknowledged parts and recordings through random nodes, and repeat events after short timeouts, all during the faults.
- At the end the hosts leave, one site is killed, and everything is read back.

## Promises

| Promise | Check |
|---|---|
| P1: a saved part survives the loss of a site, and reads back identically within 10 s | Every acknowledgement, during and after the faults |
| A node with an old, empty, torn or corrupt disk catches up first. Beyond one loss there is no wrong answer | A read is right or 503. A recording is complete or 503 |
| A failover loses no frame of a native host | No frame is reported as discarded |
| P2: the newest listed part never decreases, and a listed entry never changes | Each viewer, across edges, with and without a position |
| P2: a listed URI answers 200 until 5.5 s, and nothing is listed at 5 s | Every part, segment and initialization section of the viewer's playlist |
| P2: a part URL has one content | One hash across edges, protocols, the API and recordings |
| P3: no skip or duplicate, and each gap has a signal and a cause | Part indexes and the host's frame numbers |
| P4: no silence over 2 s, and no audio older than 2 s | Arrival times, not playout |
| P4: audio and video align within one frame | Decode times against the host's |
| P4: video returns within a keyframe interval plus 5 s | From the end of each repair |
| P5: nothing older than 6 s, a state on every response, no refusal of a reconnect | Push parts, playlists, push requests |
| P5: p99 delay under 1.5 s; redirects within 1 s, at most two | Not checked: these viewers have no playout clock, and no edge is full |
| Live channels and failover go on without controllers and registry | Fault `control-plane-and-origin` |
| Replacement, drain and SIGTERM lose nothing | Faults `replacement`, `drain`, `stop` |
| An event is saved once, also when it is repeated across a failover | API responses, push entries, recordings |
| A recording has every saved part and matches its manifest | `recording.json`, `recording.mp4` |
| Playlists follow the HLS draft, and parts CMAF | Target durations, the 85% rule, independence, segment equals parts, box layout |
| A private channel needs its token, the API needs its own, and no log or metric has a secret | `TestPrivateMediaAndSecretsStayPrivate` |
| Bad input is refused with a message | Tried once with curl and ffmpeg; not in the test |
| Webhooks, key rotation, retention, connection limits, secret reloading, placement stability, F1 to F3, capacity | Not checked |

## Findings

| Finding | Found by | State |
|---|---|---|
| A private channel that was deleted and created again as public served its last 6 s without a token, at every edge | Reading, then a test | Fixed |
| The saved copy of the directory had no checksum. One flipped bit was trusted for ever and passed on: it made a private channel public | `corrupt-disk` left a stream without a quorum; then one bit by hand | Fixed |
| A recording answered 200 without 11 to 14 saved parts, because a replica with an empty disk counted toward the quorum of the index range | Reading, then `empty-disk-and-partition` | Fixed |
| A node that had not heard of a new generation answered 404 for its saved parts | `empty-disk-and-partition` | Fixed |
| An origin that could send but not receive kept its role, and audio stopped for 2.1 to 2.2 s | `inbound-partition` | Fixed: at most 1.5 s in 39 further injections |
| A host whose video connection alone was lost did not reconnect, and video did not return | Reading, then `host-video-connection` | Fixed: video returns |
| A new origin whose tail had no segment start dropped the host's session, and cut the resent frames again. Viewers and the recording repeated one part | `empty-disk-and-partition`, six times with 12 channels: 5 of 5 runs. Not with one fault | Fixed: 0 of 5 runs |
| `replica_count` ignored earlier generations, so a node that held recordings could be removed | Reading | Fixed; not reproduced |
| A second `livedge init` moved the ports of running nodes and reset `node.yaml` | Following operations.md | Fixed |
| A new generation repeats up to 0.6 s that the previous one saved without acknowledging it | `two-sites` | Documented. It needs two faults, and viewers get a gap with the cause `new_generation` |
| In a recording with B-frames, presentation time went backward at a slate. An unknown query parameter was ignored | ffmpeg, curl | Changed; not checked again |
| **A regional site behind 2 Mbit/s with 3% loss, shared by its hosts, replication and backhaul, gives audio up to 3.6 s old and once a 2.3 s silence** | `lossy-links` with `-channels 6 -bitrate 800000 -fault-duration 7s`: 2 of about 23 injections. With `-channels 4` at the default bitrate, once 2.3 s | **Open.** The origin stays while audio is slow but advancing |
| **After one outbound partition, a viewer had audio but no video for 36 s.** After another, the RTMP show had none for over 6 s | `outbound-partition`, on a busy machine | **Open, cause unknown.** Not seen in 39 injections on an idle machine after the other fixes |

Reading found no mismatch with HTTP/2, RTMP chunking, Enhanced RTMP, the Raft library's order of saving and sending, or the use of `fdatasync` and direct I/O. The HLS deviations are those that docs/hls.md states. Video below 5 frames a second, which is outside the documented range, is accepted and becomes a slate. The placement solver, the browser player and most of the replication state machine were not read.

## Mistakes in the checker

- It counted the audio that a join starts with, from a keyframe up to 4 s earlier, as late. Age now starts no earlier than the join.
- It forbade a repeated frame across a new generation. It now allows one step backward for each.
- It rejected a video part whose entry lay in a signalled gap, which happened once. It now counts such parts. The likely cause, not confirmed, is video that trails the entries across a gap.

## Last audit

On commit 9708b66, at reduced payload, each run once. No run lost a saved part or gave a wrong answer. **One run violates P4**, under the fault of the first open finding.

| Run | Longest time between audio parts | Oldest arriving audio | Result |
|---|--:|--:|---|
| The default, with `-race` on 2 cores | 0.9 s | 0.9 s | Passes in 55 s |
| `-timing -faults all -spare-region -seed 81 -channels 4 -viewers 2`, with RTMP | 1.2 s | 1.2 s | Passes |
| `-timing -faults single -seed 4 -channels 8 -viewers 3 -fault-duration 3s`, 8 cores | 1.9 s | 2.5 s | **Fails:** 21 of 13,870 audio parts are over 2 s old, starting in `lossy-links` |
| The same with `-seed 5` | 1.2 s | 1.4 s | Passes |
| `empty-disk-and-partition` six times with 12 channels, seeds 96 and 99 | | | Both pass |
| `-timing -cluster`, 16 channels, 8 machines with real disks: power loss at two regional sites and an edge, an empty disk, a one-way partition | 1.3 s | 1.4 s | Passes: 25,424 reads of saved parts, the slowest timed one 0.8 s |

The audio figures leave out faults beyond the model. RTMP was not run on separate machines.
