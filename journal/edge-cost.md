# The cost of an edge and a regional node

## Problem

`site-load.yaml` gave about 1,200 viewers per edge core and 17 millicores a channel on regional nodes at `65ef63e`. The targets were 1,800 with whole parts, 1,000 with single frames, and 12 millicores.

Unless stated, figures are from an otherwise idle 32-vCPU AMD EPYC virtual machine. Its host has other guests: runs in which the vCPUs waited over 50 s for it are marked. "Shared" is 5 cores of a machine with other work. [performance.md](../docs/performance.md) has the final figures.

## Profile and floor

`perf` over 10 s of `site-load.yaml` with one response, in millicores for about 4,600 viewers and 250 channels. The window is just after the ramp, so it has about twice the steady join rate.

| Edge | `65ef63e` | With our records | And two threads | Regional | `65ef63e` | Two threads |
|---|--:|--:|--:|---|--:|--:|
| Kernel writes, with the loopback receiver | 793 | 813 | 785 | Scheduler and monitor thread | 1,250 | 431 |
| AES-GCM | 695 | 666 | 573 | Sending links | 746 | 692 |
| Records and copies | 384 | 152 | 113 | Reading hosts | 717 | 559 |
| Scheduler | 482 | 496 | 184 | Part log | 447 | 438 |
| Responses and event loops | 497 | 430 | 296 | Replication and distribution | 419 | 319 |
| Links, distribution, packaging | 337 | 337 | 372 | Receiving links | 371 | 352 |
| Handshakes | 177 | 185 | 175 | Cutting | 326 | 306 |
| Playlists | 62 | 60 | 50 | Garbage collection | 262 | 239 |
| All | 3,628 | 3,323 | 2,807 | All | 4,609 | 3,411 |

The run with two threads lost about 4% of its viewing time to the hypervisor, so its column is a little low.

Writes and the cipher are the floor: about 1,450 millicores, or 3,200 viewers a core. With single frames, a viewer needs 25 more writes a second at about 14 µs each, which gives about 1,500.

## Kept

**TLS 1.3 records framed by us: 9 to 13%** (1,047 and 1,087 against 1,137 to 1,184 viewers per core, in runs of 17 s). An earlier attempt showed no gain ([edge-cpu.md](edge-cpu.md#rejected)), but records had 16 KiB then. With one segment a record, `crypto/tls` takes two locks, a pool and three copies for each 1,170 bytes. The handshake stays in `crypto/tls`, and the cipher is `crypto/cipher`'s.

- Both directions leave `crypto/tls`. If it kept reading, its alerts and KeyUpdate replies would reuse our nonces.
- Each handshake has its own `KeyLogWriter`. A shared one would need a look-up by the client's random, which the client chooses.
- The session ticket has already used the write key. Opening the handshake's last records counts them, so nothing depends on how many tickets Go sends.
- TLS 1.2 and ChaCha20 stay in `crypto/tls`.
- Tests cover each alert and OpenSSL's key updates with all three suites. With the key limit lowered to 50 records, Chromium, curl, nghttp and h2spec also passed.

**Threads that follow the load.** Go wakes a second thread for nearly every event while it has idle processors, and a wake-up in a virtual machine costs an interrupt between vCPUs. Edges and regional nodes had been left out of `threads.Adapt` ([wake-ups.md](wake-ups.md#threads)). Event loops keep their number, and share fewer threads.

| Three alternating runs | 8 threads | Adapted, at most 70% busy |
|---|---|---|
| Viewers per edge core, whole parts | 1,270, 1,623, 1,482 | 1,710, 1,659\*, 1,698 |
| Regional cores, whole parts | 6.4, 4.0, 4.4 | 3.5, 4.1\*, 3.7 |
| Viewers per edge core, single frames | 692, 690, 701 | 868, 783\*, 830 |
| p99 with single frames, ms | 265, 270, 265 | 280, 305\*, 280 |
| Viewer-seconds on hold, whole parts and single frames | 0 and 0, 0 and 3.4, 0 and 0.4 | 1.6 and 20.6, 0.8 and 14\*, 63.6 and 2 |

\* The vCPUs waited 90 s.

The holds are the price: a regional node collects garbage twice a second for 50 to 160 ms, and with two threads its timers were up to 40 ms late. In quiet runs with single frames, a limit of 70% gave 892 viewers per core, a p99 of 280 ms and 4.8 s of holds, and 50% gave 826, 265 ms and 1.8 s. The limit is 55%. `GOMAXPROCS` cannot be raised during a collection, so a late timer keeps the additional threads for 10 s. On a busy host, holds were 100 to 880 s with any number of threads.

The final code gave 1,467 to 1,550 viewers per core with whole parts, against about 1,700 in this table. In between, the limit fell to 55%, viewers changed from `push-single` to the edge's choice of renditions, which starts each join on a low rendition and pads it, and the machine was another one. We did not separate these. The previous release, which failed with unexplained upstream gaps on a busy host in that series, shows that such gaps are not new.

**One copy less of each chunk: about 1%** by the profile, shared.

## Not kept

| Option | Result |
|---|---|
| Huge pages for the heap, by `madvise` as it grows (`413514d`) | Edges 1,126, 1,198, 1,179 with them against 1,184, 1,181, 1,137; regional nodes 3% more to 5% less CPU. We expected the 14% of reduced payload. On a fresh machine the collapse took over 8% of all CPU time in a run that failed, on a busy host |
| Records of 16 KiB on fast paths | The cipher gains 18% (2.18 to 2.58 GB/s with the copy, shared), which is 4% of an edge. A path can collapse after a large record is queued, and players then measure it wrongly ([slow links](bugs/slow-links-over-https.md)). 1,151 bytes in place of 1,170 gain 3% of the cipher, and are kept |
| As many event loops as threads | 2 loops against 8, on two threads, shared: 601 against 588 millicores |
| Link batches of 16 ms | No gain in one run on a busy host, and up to 12 ms a hop |
| One batch buffer for each processor, from a pool | Not measured. It allocates under the race detector, which the allocation tests forbid |
| Rendering fewer playlists | A wrong guess of the plan: they are already rendered only while viewers request them. They are 2% of an edge, two thirds of it gzip |

## The price of shipping no cipher of our own

Go's AES-GCM uses 128-bit registers: 1.9 to 2.8 GB/s for these records. A prototype with 512-bit VAES reached 8.3 to 10.1. In the product at `65ef63e`, with its own records, it gave 1.15 to 1.33 times the viewers per core. Our records have since taken about 1.1 of that. The cipher is now a fifth of an edge with whole parts, so the rule costs about 15 to 20% there, and about 10% with single frames. The prototype is unaudited, and its key setup is not constant-time.

## What is left

With single frames and 12 viewers for each channel on a node, shared, in percent of the edge: kernel writes 31, TLS 20, receiving, rebuilding and packaging the channels 19, responses and loops 13, handshakes 5, garbage collection and page faults 5, scheduler 3. An edge makes 28 writes a second for each viewer, so none is avoidable. It copies each frame four times after decryption: into a message, a chunk, a rebuilt part and a packaged part. Packaging a part only when a viewer requests it would save about 1.5%.

No item of a regional node exceeds a fifth, so its target needs several changes of a few percent each.

## Measuring MediaMTX

MediaMTX 1.17.1 did not carry 1,000 WebRTC viewers on 10 cores: it stopped at 2.7 busy cores and lost packets, in three runs. We did not look for the cause; all its viewers share one UDP socket. The comparison therefore uses one core. Its viewers get no audio, because WebRTC has no AAC, which favours it.
