# Viewers per edge core on a site's real mix

## Problem

`site-load.yaml` gave about 1,150 viewers per edge core at `c83c650`, against 6,100 in the benchmark of 20 channels. The target was 2,400. The links, distribution and admission had been replaced since, and nobody had measured them at full payload.

All runs are on an idle 32-vCPU AMD EPYC virtual machine, alternating. The first run on a fresh machine was always slow, by 20 to 25% on edges and up to twice on regional nodes. We did not find out why.

| Runs 1, 2, 3 | `c83c650` | `a871a28` |
|---|---|---|
| Viewers per edge core | 913, 1,168, 1,208 | 1,214, 1,273, 1,238 |
| Edge memory, GB | 4.4 | 2.2 |
| Regional cores | 5.37, 2.52, 2.34 | 4.36, 4.14, 4.27 |
| Regional memory, GB | 7.7 | 4.2 |

`a871a28` also sends a small channel's viewers to its owner ([edge-admission.md](edge-admission.md)). That was not measured apart from the new links.

| Share of an edge | | Share of a regional node | |
|---|--:|---|--:|
| Writes to viewers, with the loopback receive path | 35% | Sending datagrams | 21% |
| TLS records, of which AES-GCM is 17 points | 24% | Reading hosts | 19% |
| Links and distribution | 12% | Scheduler | 14% |
| Producing responses | 10% | Garbage collection | 12% |
| Scheduler | 9% | Reading datagrams | 9% |
| Handshakes | 4% | Part log | 9% |

Go's profiler does not show its monitor thread. At a fifth of the load, `perf` put it at 8% of both kinds of node.

## Changes

Runs of 20 s on `4c847d8`. The ramp's joins weigh more in them, so the figures are lower than those of 45 s. Each row includes the rows above it, except that the last two are alternatives.

| Version | Viewers per edge core | Regional cores | Edge and regional GB |
|---|---|---|---|
| Base | 829, 1,004, 1,076 | 6.86, 4.73, 4.32 | 2.16, 4.16 |
| Loop groups on edges, more headroom on regional nodes | 1,080, 1,077, 1,150 | 4.29, 4.30, 4.01 | 2.15, 4.34 |
| Raw system calls for datagrams | 1,172, 1,185, 1,169 | 4.04, 3.96, 4.03 | 2.14, 4.32 |
| One copy less before TLS, and `GOGC=60` on edges | 1,137, 1,201, 1,148 | 4.15, 3.93, 4.12 | 1.77, 4.34 |
| 1,024 connections a loop in place of 128 | 1,175, 1,242, 1,262 | 4.23, 3.99, 3.94 | 2.14, 4.34 |

**Loop groups: 7% in rounds 2 and 3, kept.** A channel with five viewers has ten connections, which were spread over most of eight loops, so each part woke most of them. A connection cannot be placed by its channel when it is accepted, because the request comes later. It now moves when it first waits, and again every 10 to 20 s, to the loop of its signal's newest group of 32. Connections of a large channel stay where they are. The gain is about as large as the base's spread.

**Raw system calls: 2 to 10% on edges and 0 to 8% on regional nodes, kept.** The TCP links had avoided waking the monitor thread ([wake-ups.md](wake-ups.md)), and the datagram links had lost that.

**Regional headroom of 5 times the scanned memory in place of 2: 7 to 9% of the CPU time for 4% more memory, kept.** Half the memory was out of reach either way, and CPU time had regressed.

**Less headroom on edges: kept at 70%.** 60% saved 17% of the memory. It shared a variant with the next change, and together they cost 0 to 3%.

**One copy less: dropped.** Large chunks went to `crypto/tls` directly, at the price of small records for the framing between them. Copies are 8% of the profile, and this removes one of three. We could not show a gain.

**1,024 connections a loop: 0 to 8%, dropped.** It helps only a node with idle cores. At 15 Mbit/s one such loop would be full, and the node would refuse joins, with most cores unused.

## Not available, or not built

| Option | Why not |
|---|---|
| Kernel TLS | The kernel is built without `CONFIG_TLS`. It is the only way to this processor's 512-bit AES without our own assembly, which was about 2.7 times as fast ([edge-cpu.md](edge-cpu.md#rejected)) |
| `MSG_ZEROCOPY` | Loopback copies anyway. An earlier prototype took 233 µs a viewer-second with it and 153 without |
| `io_uring` | The same prototype took 141 µs, which was within its noise. The cost is inside the write, not in entering the kernel |
| Waking loops on a 10 ms tick | It would add up to 10 ms to every part. Loop groups add no delay |
| One push response by default | It misses the limit on audio gaps ([push-responses.md](push-responses.md)) |

## Why the target is missed

The floor server gives about 2,800 viewers a core on this mix, with one write for each part, no links and no LL-HLS. 2,400 is 85% of that. Our edge reaches about 2,200 with one response on one node. The scenario has two connections and two writes for each part, three nodes that each receive the popular channels, and 10% LL-HLS viewers with four connections each.

## The capacity search and admission

The first searches on one core ended at 1,333 to 2,000 push viewers. A step added 1,000 TLS viewers a second, the loop became full, and the edge redirected the rest. The generator does not follow redirects, and returned every 500 ms. Those handshakes alone kept the loop full, so it never recovered. The search now adds 300 TLS viewers a second for each core, and a refused viewer waits 1.5 to 3 s. The edge itself is unchanged: it has to finish a handshake before it can refuse.
