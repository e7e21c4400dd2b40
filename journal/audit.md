# Audit

`test/audit` checks the promises from outside. It was written from the docs, without any of livedge's code except the public `client` package. It has its own push and LL-HLS viewers, MP4 parser and checker. All audits are model-made, by models that wrote none of the product.

```sh
go test ./test/audit                                                   # six faults, no time limits
go test ./test/audit -run Promises -v -timing -faults single -seed 4   # each fault within the model
go test ./test/audit -run Promises -v -faults all -spare-region        # also those beyond it
go test ./test/audit -run Promises -v -release OLD_BINARY -guarded 0 -faults stop,upgrade,empty-disk   # an upgrade
go test ./test/audit -run Promises -v -timing -cluster DIR/cluster.json -duration 100s
```

Rules that hold on a machine of any speed are always on. `-timing` adds the time limits, and the rules that rest on a deadline or on cluster time.

## Workload

- Native hosts at 15, 24, 30 and 60 frames a second, with keyframes every 1 to 4 s, audio at 16 to 48 kHz, two renditions, and clocks that are up to an hour wrong. Each frame's bytes follow from its number.
- One ffmpeg host over RTMP, with B-frames.
- Push and LL-HLS viewers over HTTP/1.1 and HTTP/2, which change their edge every 1 to 9 s.
- `client.Viewer` over push and LL-HLS, as a subject: what it plays is checked against the host's frames and clock.
- API clients that read acknowledged parts and recordings through random nodes, and repeat events after short timeouts, all during the faults.
- Guarded channels, which are made private, have a subject revoked, get a new key, are ended, or are deleted and created again as private, in a random order during the faults. A host and two viewers at each edge keep trying with the credentials that they have.
- A webhook receiver that rejects a fifth of the requests.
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
| P3: placement is never the cause of a gap | Fault `placement-moves` pins every channel to each of the five cuts |
| P4: no silence over 2 s, and no audio older than 2 s | Arrival times at the audit's viewer, and playout in `client.Viewer` |
| P4: video does not queue ahead of a slow viewer's audio | A viewer that stops reading gets a gap within 600 kB |
| P4: audio and video align within one frame | Decode times against the host's |
| P4: video returns within a keyframe interval plus 5 s | For each viewer, on arrival and at playout. Only a cap or a fault beyond the model postpones the start of that time |
| P5: nothing older than 6 s, a state on every response, no refusal of a reconnect | Push parts, playlists, push requests |
| P5: p99 delay under 1.5 s in healthy regions | Arrival of video, and playout in `client.Viewer`, during `placement-moves` and `controllers` |
| P5: a full or cut-off site redirects or refuses within 1 s, at most twice, evicts nobody, and signals before 6 s | `TestEdgesProtectTheirViewers` |
| Live channels and failover go on without controllers and registry | Fault `control-plane-and-origin` |
| Replacement, drain and SIGTERM lose nothing | Faults `replacement`, `drain`, `stop`, `rolling-restart` |
| A cluster of the last release upgrades, and keeps its parts | `-release`: that binary starts the cluster, and the fault `upgrade` restarts it under live hosts |
| A viewer sees only saved parts | Every video part that any viewer got is read back, also from RTMP hosts |
| A drain is no loss | Faults `kill-`, `restart-` and `partition-during-drain` |
| After several lost disks no URL has a second content, and lost parts read as absent | Faults `two-disks`, `disks-in-turn`, `old-disks` |
| One region's clocks change nothing | Faults `region-clocks`, `region-clocks-and-partition`, `clock-drift` |
| A slow machine or disk is left, or costs only higher renditions | Faults `slow-regional`, `slow-edge`, `slow-disk`, `slow-disks` |
| Every state is normal 5 s after a fault | Links, each show's state, and a join at every edge |
| No reaction adds load | Only the connection attempts of `client.Viewer`. The bytes on links are left to the simulation |
| A withdrawal of access is in force once it succeeds, and a valid key is accepted | Guarded channels |
| A bid in a live show is saved or unknown, never refused, and has the time of its request. Its offset in a recording is right | Each response, and the audio at each offset |
| Webhooks arrive at least once, under one ID, and no running show is reported as ended | The receiver, across all faults |
| An event is saved once, also when it is repeated across a failover | API responses, push entries, recordings |
| A recording has every saved part and frame, and matches its manifest | `recording.json`, `recording.mp4` |
| Playlists follow the HLS draft, and parts CMAF | Target durations, the 85% rule, independence, segment equals parts, box layout |
| A private channel needs its token, the API needs its own with the route's scope, and no log or metric has a secret | `TestPrivateMediaAndSecretsStayPrivate` |
| Bad input is refused with a message | Tried once with curl and ffmpeg; not in the test |
| Webhooks are signed and retried. Ending a channel stops every site within 2 s. Token expiry, key rotation and a changed `api-token` take effect | `TestOperatorActionsTakeEffect` |
| HTTP/2 and TLS follow their specifications | Tried once with h2spec and OpenSSL; not in the test |
| P2: another site supplies a listed URI within 2 s | A sample of the listed parts at the other sites, and a whole playlist at a node without viewers |
| Retention, connection limits, certificate rotation, the gateway, the browser player, 80% of the bitrate, placement flapping, audio drift over hours, capacity | Not checked here. Package tests and `livedge bench` cover them |

## First audit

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
| **A regional site behind 2 Mbit/s with 3% loss, shared by its hosts, replication and backhaul, gives audio up to 3.6 s old and once a 2.3 s silence** | `lossy-links` with `-channels 6 -bitrate 800000 -fault-duration 7s`: 2 of about 23 injections. With `-channels 4` at the default bitrate, once 2.3 s | See the second audit |
| **After one outbound partition, a viewer had audio but no video for 36 s.** After another, the RTMP show had none for over 6 s | `outbound-partition`, on a busy machine | Cause unknown. Not seen in 39 injections on an idle machine after the other fixes, nor in the second audit |

Reading found no mismatch with HTTP/2, RTMP chunking, Enhanced RTMP, the Raft library's order of saving and sending, or the use of `fdatasync` and direct I/O. The HLS deviations are those that docs/hls.md states. Video below 5 frames a second, which is outside the documented range, is accepted and becomes a slate. The placement solver, the browser player and most of the replication state machine were not read.

### Mistakes in the checker

- It counted the audio that a join starts with, from a keyframe up to 4 s earlier, as late. Age now starts no earlier than the join.
- It forbade a repeated frame across a new generation. It then allowed one step backward for each, until the repeat itself was removed.
- It rejected a video part whose entry lay in a signalled gap, which happened once. It now counts such parts. The likely cause, not confirmed, is video that trails the entries across a gap.

### Last runs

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

## Second audit

It covers the changes since the first release, 4edeb2b. Seeds 1101 to 1123 were chosen before their runs, and payloads are reduced.

### Findings

`lossy-links` caps a regional site at 2 Mbit/s with 3% loss, shared by its hosts, replication and backhaul. Each cap starts about 1 s after the last has ended.

| Finding | Found by | State |
|---|---|---|
| Viewers' sockets had no `TCP_NOTSENT_LOWAT`, so the kernel queued seconds of video ahead of a slow viewer's audio. The option had moved to the listener. Go listens with Multipath TCP, and an accepted TCP socket does not inherit it from such a listener | Reading, then a stalled viewer, which 4edeb2b passes | Fixed |
| A host's dwell time doubled with each takeover, also after an origin that had been in time. After two or three caps a show stayed on the capped origin: 2.5 s of silence | `lossy-links` | Fixed |
| A precautionary limit marked a healthy link as congested, and that blocked takeovers for 1.5 s: audio up to 2.8 s old | `lossy-links` | Fixed |
| `client.Viewer` played audio that was 2.1 and 2.8 s old, because late arrivals had raised its target | `lossy-links` | Fixed: at most 1.8 s since |
| The edge of the capped region stayed on its relay until 2.1 s after the cap, 1.1 to 1.3 s after the new origin had started | `lossy-links` | **Open, but smaller.** An edge now leaves a relay sooner if its link has a queue. In the last runs, 2 of 64 caps still gave arriving audio 2.02 and 2.05 s old |
| An HTTP/2 request whose `content-length` differs from its body gets a response instead of an error | h2spec: 143 of 145 cases pass | Left. The edge answers before the body arrives, which RFC 9113 §8.1 allows, and reads no body |

Reading covered the changes to the HTTP server, transport, replication, timeline, recording, distribution, edge and Go client. It found no other mismatch with HPACK, HTTP/2, TLS, timerfd or `TCP_INFO`. The changes to the placement solver, the rate controller's arithmetic and the browser player were not read. RTMP parsing, the part log and the registry have no change of behaviour.

OpenSSL's client works with TLS 1.2 and 1.3, a HelloRetryRequest, resumption, key updates and 512-byte records, and TLS 1.1 is refused. Replication schedules 7,000,001 to 7,030,000 pass on 6100adb.

### Compatibility with 4edeb2b

| Check | Commit | Result |
|---|---|---|
| `-release`, eight faults on a mixed cluster and a rolling restart, seed 1106 | 27e499b | Passes; no audio gap over 0.6 s |
| `-release`, all regional nodes upgraded at once, seed 1109 | 13ff34c | Passes: every part that the release saved reads back |
| The audit and publisher of 4edeb2b, all 30 of its faults, without `-timing`, seed 1115 | a42ccdf | Passes |
| `livedge watch` (three protocols), `status` and `explain` of 4edeb2b | 2b5c44a | Work |
| Its scenario files, with `--dry-run`, and the exported names of `client` | 98ec37b | All load, and none has changed |

### Runs

All have `-timing`. No run lost a saved part or gave a wrong answer. Every failure is of P4, under `lossy-links`. The times are the worst of the runs in a row, for arrival at the audit's viewer and for playout in `client.Viewer`.

`lossy-links` 16 times with `-channels 6 -viewers 3 -bitrate 800000 -fault-duration 7s`. The first two rows had fewer viewers, and the first had 12 caps. Runs on the 8-core VM had no RTMP host.

| Commit | Machine | Seeds that pass | Seeds that fail | Oldest arriving audio | Oldest played audio | Longest silence |
|---|---|---|---|--:|--:|--:|
| 2b5c44a | 32 cores | | 1102 | 2.00 s | | |
| 27e499b | VM | | 1105 | 2.15 s | | |
| 98ec37b | VM | 1111 | 1112 | 2.63 s | 1.93 s | 2.48 s |
| b3f7d1c | VM | | 1112, 1113, 1114 | 2.78 s | 2.75 s | 1.82 s |
| 5a0288d | VM | 1114 | 1112, 1113, 1118 | 2.19 s | 2.05 s | 1.53 s |
| f44e16d | 32 cores | 1112, 1113, 1116 | 1114 | 2.48 s | 1.79 s | 1.24 s |
| **c39083d, the last** | 32 cores | 1112, 1120 | **1113, 1114** | 2.05 s | 1.80 s | 1.35 s |

In both of the last failures, the audit's viewer had changed its edge twice during the failover, as it does after 700 ms without an entry. `client.Viewer` has kept P4 in all 128 caps since f44e16d.

The other runs:

| Commit | Faults | Seed | Oldest arriving audio | Oldest played audio | Longest silence | Result |
|---|---|--:|--:|--:|--:|---|
| 2b5c44a | `single` | 1101 | 1.53 s | | | Passes |
| 2b5c44a | 16 one-way partitions of regional sites | 1103 | 1.80 s | | | Passes |
| 2b5c44a | `all`, with `-spare-region` | 1104 | 1.10 s | | | Passes |
| 13ff34c | 17 kills, pauses and partitions of edge sites, 8 of them one-way | 1107 | 0.95 s | 1.76 s | 1.10 s | Passes |
| 13ff34c | `single` | 1108 | 1.50 s | 1.74 s | 0.49 s | Passes |
| 13ff34c | 13 partitions, pauses and caps to audio alone, of about 6 s | 1110 | 1.14 s | 1.40 s | 0.47 s | Passes |
| d7e1910 | Separate machines, below | 1117 | 1.39 s | 1.84 s | 1.01 s | Passes |
| f44e16d | `single`, with `-spare-region`, on the VM | 1119 | 1.60 s | 1.73 s | 1.11 s | Passes |
| **c39083d** | `single` | 1121 | 1.46 s | 1.51 s | 0.64 s | Passes; healthy p99 at playout is 744 ms |
| **c39083d** | `all`, with `-spare-region` | 1122 | 1.11 s | 1.43 s | 0.43 s | Passes |
| **c39083d** | The upgrade from 4edeb2b, with the faults of seed 1106 | 1123 | 1.26 s | 1.49 s | 0.56 s | Passes |

The run on separate machines had three regional and three edge machines with real disks and round trips of 31 to 123 ms, and a seventh for six native hosts, ffmpeg over RTMP and the viewers. In 150 s it had a 2 Mbit/s cap with 3% loss at each regional machine in turn, two one-way partitions, and power loss at an edge and at two regional machines, one of which returned with an empty disk. All 20,643 reads of saved parts were right.

## Third audit

It covers the changes since c83c650: datagram links, distribution, admission, viewer failover, replica changes, ingest repair and access control. Payloads are reduced, and every run is on one shared 32-core machine with emulated links. Seeds 2001 to 2135 were chosen before their runs. Time limits count only from runs at a raised CPU priority. [promise-checks.md](promise-checks.md) has the review of the checker and of the changed tests.

### Findings

| Finding | Found by | State |
|---|---|---|
| A node that was cut off refused a host's new, valid key from its old record, and the host stopped for good. The same held for a new or reopened channel | A guarded channel in a `region-partition` of 43 s | Fixed: a refusal needs a confirmed record |
| A viewer that fetched a part from a second edge, and then its playlist without a position, got an older playlist (P2). Waiting for any part had marked the connection as one that follows this edge's hints | The new check that another site supplies a listed part | Fixed |
| A regional node stayed unready for ever. Its disk had a stream of a deleted channel, and a peer with an old directory gave it a seat there | `kill-during-replacement` with guarded channels, in 3 of 3 runs that reached it with a fourth region | Fixed; 0 of 5 runs since |
| `client.Viewer` on push reported a bid twice, when the request was retried after every copy had been lost | `two-disks`, `old-disks` | Fixed. The raw push stream still has it twice in that case |
| A probe for a larger packet shared a `UDP_SEGMENT` call with the next datagram. Above the device's MTU the kernel refuses the whole call, so on Ethernet each probe lost data. Loopback hides it | Reading, then one call in a network namespace | Fixed |
| One restart during a drain could seal the stream | The replication simulation, once it no longer accepted every seal | Fixed |
| A recording link ended early at a new generation | Reading | Fixed |
| Behind a cap with a 3 s queue, origins moved only after 7 to 8 s: silences of 3.4 s | `deep-queue` with 23 channels | Fixed for players: at most 1.8 s in 6 injections. **Audio still arrives up to 2.4 s old** at the audit's viewer, in 3 of them |
| A site capped at 2 Mbit/s with 3% loss gave played audio 2.4 s old | `lossy-links` with 23 channels | Fixed: at most 1.4 s in 5 injections. This was the open finding of the second audit |
| **A region capped at twice its audio gave arriving audio 2.06 s old**, in 1 of 5 injections on the last commits | `audio-only-region` with 23 channels | Open. Played audio was at most 1.8 s old |

Two limits were found by reading and are left: behind a proxy that shares connections, a playlist request without a position can go backward; and one impaired edge node beside a healthy one moves a large audience too slowly for P4.

Reading found no mismatch in the datagrams' keys, nonces and replay window, the clock vote, the disk queue's order of writes, the retention holds, or the checks of tokens and scopes. The rate controller's arithmetic, the routing of distribution, the placement solver, the browser player and the gateway's repairs were not read. The gateway got 31 new inputs from ffmpeg in place of that, among them interlacing, 4:4:4, 10 bits, 16 B-frames, 1 and 120 frames a second, 7.1 audio, and timestamps that cross 2²⁴, 2³¹ and 2³². The recordings of 29 had every picture and audio frame. The other two, 11 kHz audio and a program configuration element, were refused with their cause.

### Mistakes in the checker

- It demanded one part for an event even after every copy was lost, and a live show after its host had been cut off for longer than the reconnect window.
- It counted its own poll, and a rendition's wait for a keyframe, as recovery time.
- It compared an event only with the audio after its offset. That differed by 0.6 s once, next to `old-disks`. The likely cause, not confirmed, is time that the file leaves out.
- `slow-disks` at first left the disks faster than the hosts, so it tested nothing. It now causes gaps in the top rendition.

### Compatibility with c83c650

| Check | Result |
|---|---|
| `-release` with live hosts: faults, `upgrade`, more faults, then everything read back (seed 2134) | Passes |
| One node at a time, without the emulator (seed 2050) | No lost part and no wrong answer, but 14 to 16 s without media, since the two versions refuse each other |
| That release's own audit, with its publisher and viewer, `-faults single` (seed 2040) | Passes |

Before the upgrade, the new check of bids reported that release's known 409 during a restart.

### Last runs

The product code is that of 1569bfe. No run lost a saved part, gave a wrong answer or leaked media. With `-timing`, every state was normal within 5 s of every fault.

| Faults | Seed | Channels | Oldest arriving audio | Oldest played audio | Longest silence | Result |
|---|--:|--:|--:|--:|--:|---|
| 21 of regional sites, disks, drains and hosts, with `-timing` | 2130 | 11 | 1.38 s | 1.53 s | 0.66 s | Passes; healthy p99 at playout is 747 ms |
| 18 of edges, clocks, speed and links, with `-timing -nodes 2` | 2131 | 11 | 1.64 s | 1.68 s | 1.40 s | Passes |
| 8 caps, a slow node and slow disks, with `-timing -bitrate 800000` | 2132 | 23 | **2.20 s** | 1.77 s | 1.10 s | **Fails:** 3 of 15,552 arriving audio parts |
| `slow-disks` three times, corrected, with `-timing` | 2135 | 23 | 0.47 s | 1.38 s | 0 | Passes |
| `rolling-restart`, `replacement` and four others, with `-timing` | 2136 | 11 | 1.05 s | 1.76 s | 1.10 s | Passes |
| `all`, with `-spare-region` | 2133 | 8 | | | | Passes |
| `all`, on a binary with the race detector, ten minutes before that commit | 2120 | 6 | | | | Passes |

This audit did not run on separate machines.
