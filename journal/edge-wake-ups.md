# Wake-ups, copies and renditions that nobody watches

## Problem

With single frames as the default, `site-load.yaml` gave 700 to 730 viewers per edge core, against about 1,130 at `65ef63e`. The targets were 1,000, 1,800 with whole parts, and 12 millicores a channel on regional nodes. [edge-cost.md](edge-cost.md) has the round before.

"Full size" is `site-load.yaml` on an otherwise idle 32-vCPU AMD EPYC virtual machine. "Shared" is one edge with 28 channels and 333 viewers on four cores that lost 35 to 45% of their time to the hypervisor. Only the shares of its profiles mean anything: its CPU times did not show even a gain of 10%.

## The floor

A throwaway server does nothing but encrypt and write: 500 viewers of 50 channels at 2.56 Mbit/s, on one core, shared. Cells are µs per viewer-second in four rounds.

| Writes a second | Variant | Median (range) | Viewers per core |
|--:|---|--:|--:|
| 30 | Records of 1,151 bytes | 721 (703–747) | 1,390 |
| 30 | Records of 16 KiB | 676 (632–705) | 1,480 |
| 30 | Also encrypt for all viewers first, then write | 651 (626–668) | 1,540 |
| 30 | Also all writes in one `io_uring_enter` | 687 (639–767) | 1,460 |
| 30 | Records of 16 KiB, receivers that never sleep | 507 (487–541) | 1,970 |
| 15 | Records of 16 KiB | 513 (473–714) | 1,950 |
| 5 | Records of 16 KiB | 359 (342–365) | 2,790 |

So a viewer costs about 300 µs for its bytes, of which AES-GCM is 130 and the kernel's clearing and filling of pages most of the rest. Each write adds 12.7 µs, of which 5.6 wake the receiver on the same machine. Entering the kernel is too small to measure.

The edge's own profile with single frames, shared, in percent:

| | `355b521` | Avoidable |
|---|--:|---|
| Kernel writes, with the loopback receiver | 25 | No. A quarter is the clearing of pages (`init_on_alloc`) |
| TLS records | 20 | About a sixth, with larger records |
| Receiving, rebuilding and packaging channels | 22 | About half |
| `TCP_INFO` and the choice of rendition | 6 | Two thirds |
| The rest of producing responses, mostly cache misses | 7 | A little |
| Reading requests | 4 | No |
| Scheduler and monitor thread | 6 | Some |
| Handshakes | 3 | No |
| Garbage collection | 2 | Half |

## Kept

Full size, in runs of 27 s, in this order. The last column is the time for which the virtual CPUs waited for the host, and it moves the result by about as much as the smaller changes do.

| Version | Single frames | Whole parts | Wait, s |
|---|--:|--:|--:|
| `355b521` | 706, 700 | 1,439 | 99, 31; 1 |
| A: awaited topics, 4 KiB records, fewer samples, no copies, no wake-up interval | 726, 759 | | 117, 23 |
| B: A with a wake-up interval of 8 ms (`6914697`) | 770, 774 | 1,524 | 43, 11; 1 |
| B with 512 connections a loop | 841 | | 1 |

The runs with waits of 99 and 117 s failed with gaps, and edges stopped streaming for a part of them. The final code, in runs of 45 s, gave 896 and 1,456 to 1,658 ([below](#later-runs)).

| Change | Its own gain | Evidence |
|---|---|---|
| **A join's backlog no longer marks a fast path as constrained** | 5 to 15% with single frames, and about a tenth of the regional tier | By difference from 841 or 774, together with the next row and the longer runs. An edge received 2.4 video chunks for each audio chunk, and now 0.9 |
| **Playlists compressed without a persistent hash table** | About 1.5% | 22 µs in place of 59 with cold caches, for 515 bytes in place of 497 |
| **As many loops as threads**, or one for each 512 connections | 2 to 9% | 841 against 826 and 827 for two other variants in quiet runs, and against 774. An overfilled loop now gives connections away, so that a burst of joins cannot fill the first loops for good |
| **One wake-up for all loops, at most 8 ms apart** | 2% | B against A. The p50 was 310 ms with it and 315 without |
| **Records of 4 KiB on steady paths** | Up to 4% | TLS fell from 20.6 to 16.5% of the shared profile |
| **`TCP_INFO` at every third frame on steady paths** | Up to 4% | By the profile. In `TestViewersOnMobileLinks`, bitrate and time out of budget moved by at most 1 and 0.07 points |
| **Chunks and parts refer to the frames as they arrived** | About 4%, and with the first row 1.2 of 3.3 GB | Rebuilding and packaging were 4.7% of the profile |
| **Broadcasts only for awaited topics** | Not separated | Each audio chunk had woken every loop with a viewer of the channel, and had set a timer for the slate |

The first row was the largest, and no profile showed it: it looked like the ordinary cost of receiving channels. A ratio of two counters did. Each join catches up from a keyframe, as fast as its window allows, and so counted as a busy path. For 20 s the site then streamed all lower renditions in case of a step down, and that viewer got neither larger records nor fewer samples.

The first fix required a rate under three times the top bitrate, and broke `TestEdgeStepsDownWithoutARequest` on a link of 8 Mbit/s, which needs its frequent samples. The second counted any queue, which a join builds on 20 Mbit/s too. A path is now constrained if it leaves bytes undelivered at under four times the top bitrate.

## Why the targets are missed

**Single frames: 1,116 µs a viewer-second against 1,000.** The floor is 676 to 721, of which 170 wake receivers that a real edge does not have on its machine. No other item exceeds a sixth of an edge: receiving 300 copies of channels in 18,000 chunks a second, producing responses, the scheduler, handshakes. Two frames a write would save about 190 µs and meet the target, for 33 ms of delay. That is the controller's choice when CPU is scarce, and no longer single frames.

**Whole parts: 603 on a quiet host and 668 in the median, against 556.** The floor is 359. The tenth of the viewers on LL-HLS makes about 30% of the writes, nearly all reads, and the playlists. A 512-bit cipher would save about 90 µs and meet the target on a quiet host ([edge-cost.md](edge-cost.md#the-price-of-shipping-no-cipher-of-our-own)).

**Regional nodes: 14.8 to 16.6 millicores against 12.** Nothing was changed for whole parts. In the shared profile, links are 29% of the tier, the scheduler and the monitor thread 23% (13% at full size), reading hosts and cutting 18%, the part log 14% and distribution 7%. The candidates that cost neither delay nor memory add up to about 4%: a second hash of each part, which is also a check, the read that returns `EAGAIN`, and clearing each message's buffer. Longer intervals between commits (5%) and link batches (8%) add up to 40 and 12 ms, and more headroom for the collector (3%) adds memory. All of them together would just reach the target. These are estimates from profiles and from [earlier runs](part-log.md).

## Other audiences

One edge with 12 channels and 200 viewers, shared, one run of 16 s each. Cells are viewers per edge core at `355b521` and with the final code. The differences are within this machine's noise, so the gains are not confirmed for these audiences.

| Audience | Single frames | Whole parts |
|---|---|---|
| Uniform popularity | 589, 657 | 842, 880 |
| Sessions of 10 s. Both runs with whole parts failed, with refused joins | 575, 618 | 810, 722 |
| One rendition | 666, 616 with half again as much stolen time | 926, 950 |
| Half of the viewers on LL-HLS | 641, 688 | 822, 839 |

The first runs with single frames were void: the edge found its machine 72% busy and sent whole parts at a fifth of a core, for a p50 of 545 to 625 ms against 395 to 445. That rule had been added for machines that share their processors with a load generator. It also acted in three of four runs at full size, and was removed.

## Later runs

The final code of this entry, at full size:

| Runs 1, 2, 3 | `65ef63e` | Whole parts | Single frames |
|---|---|---|---|
| Viewers per edge core | 1,070\*, 1,126, 1,167 | 1,456, 1,496, 1,658 | 890\*, 932†, 896 |
| Push viewers' p50 from capture to playout, ms | 725, 720, 720 | 510, 510, 500 | 415, 310, 315 |
| Their p99, ms | infinite, 725, 725 | 735, 550, 545 | infinite, 430, 355 |
| Viewer-seconds on hold, of about 189,000 | 0, 0, 0 | 41, 0, 0 | 800, 1, 0 |
| Edge memory, GB | 2.0, 1.9, 2.0 | 2.0, 1.9, 1.9 | 3.3, 2.1, 2.1 |
| Regional millicores a channel | 22.5, 17.4, 17.3 | 16.6, 15.8, 14.8 | 22.5, 20.7, 21.7 |
| Regional memory, GB | 4.7, 4.7, 4.7 | 4.5, 4.5, 4.5 | 4.9, 4.7, 4.7 |
| Wait for the host, s | 105, 140, 59 | 79, 117, 6 | 148, 50, 50 |

\* The run failed with gaps that no fault explains. The others were valid and had no violation.

† An edge [grouped frames](../docs/reference/admission.md#present-viewers) for a while, which flatters the figure. `livedge_edge_write_interval_seconds` in the report shows that.

At `31f9380b`, one quiet run each gave 902 and 1,555 viewers per core and 15.8 millicores, so the three misses and their limits above stand. The other audiences, which the section before could not confirm, were then measured at full size ([performance.md](../docs/performance.md#one-site)): whole parts gain 1.27 to 1.61 times over `65ef63e`, and single frames cost 1.07 to 1.38 times its CPU time. Their limits are the same writes, plus a handshake for each short session and 20 responses a second for each LL-HLS viewer. We did not profile them separately.

One more candidate was left alone. A part is larger than the window of a full-payload response, so the edge samples the socket again 10 ms after each. That is about 4% of an edge by a profile at reduced payload, which would not reach the target, and it is how a response with whole parts notices a slow path early.

## Delay

`steady.yaml` for 25 s with 4% of its viewers, 6% of its channels and half of its sites, shared, in three alternating runs. Push viewers' p50 and p99 were 495 and 720, 465 and 630, 480 and 645 ms at `355b521`, and 480 and 675, 475 and 635, 465 and 615 with the final code, which has other changes to players too. Those edges have too few connections for a wake-up interval. At full size it is about 2 ms, and the scenario was not run there. `site-load.yaml`, with the full 8 ms, had a p99 of 355 ms in its best run, against 350 before.

## Not kept

| Option | Result |
|---|---|
| `io_uring` | This kernel allows it, and it gains nothing: see the floor. No library was evaluated for that reason |
| Encrypting for many connections before writing to any | 4% in the prototype, inside its range. It would hold up to 256 KiB of ciphertext for each loop |
| The kernel's 512-bit AES-GCM | The kernel has `generic-gcm-vaes-avx512`, but neither kernel TLS nor `AF_ALG`, whose `socket` call fails with `EAFNOSUPPORT` |
| Records of 16 KiB | The cipher's best rates were 4.2, 4.9 and 5.1 GB/s at 1, 8 and 16 KiB, so about 1.5% of an edge beyond 4 KiB. After a collapse to 130 kbit/s a player would see no byte for 1 s, and take the edge for dead |
| A wake-up interval of 16 ms | 826 viewers per core in one quiet run, with no equally quiet run of 8 ms beside it. It adds 4 ms more on average |
| Huge pages for the heap, again | 827 and 803 against 770 and 774 with single frames, but in quieter runs. 1,424 against 1,524 with whole parts |
| Rendering no playlists that nobody reads, audio in the video's write | Both were already so |
| Profile-guided optimization | Not measured. Every build of the binary would compile all its dependencies again |
