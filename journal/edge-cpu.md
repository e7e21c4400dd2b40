# The edge's CPU: TLS, cache misses, joins and more cores

## Problem

The first event loops ([edge-http-server.md](edge-http-server.md)) carried 2.8 times nginx's LL-HLS viewers over HTTP/2 with TLS, against a target of 3, and 8 cores carried 6.2 times one, against 6.5. Joins and the cost of a channel had not been profiled.

All figures come from `livedge capacity` on 32-vCPU AMD EPYC virtual machines. "Quiet" is a machine that ran nothing else, though its host had other guests. "Shared" had builds running beside it, and costs about a third more CPU for the same work. **The commits from `593b876` to `b450519` lacked `TCP_NOTSENT_LOWAT` by mistake**, and this page's comparisons use them. docs/performance.md has the corrected code.

## The floor

An LL-HLS viewer over HTTP/2 needs one write and one read for each part, and one pass of AES-GCM. `perf stat` counted 27,169 writes and 27,187 reads in 2 s for 2,800 viewers, so the system calls were already at their minimum. The profile of that run (shared, 350 µs per viewer-second) was:

| Work | Share | Avoidable |
|---|--:|---|
| Kernel, with the loopback receive path | about 40% | No |
| AES-GCM at about 3 GB/s | 20% | Only with other cipher code |
| Copies and calls around `crypto/tls` | about 10% | Only with our own TLS records |
| Cache misses on the connection's state | about 15% | Partly |
| HPACK and Huffman decoding | about 5% | Yes |

With the library's cipher the floor is therefore about 60% of that, and with the library's TLS 70%.

Over HTTP/1.1 a viewer needs 20 writes and 20 reads a second, and they were 72% of the profile. No change to our code can gain more than 1.4 times there.

## What ships

CPU µs per viewer-second at a fixed load, quiet, in three alternating rounds. A variant is commit `8903079` with one feature switched off. The host was busy during the first round of the second row.

| Version | 2,500 viewers, HTTP/2 and TLS | 2,000 viewers, HTTP/1.1 |
|---|---|---|
| First release | 249, 268, 259 | 328, 355, 368 |
| All changes | 328, 223, 221 | 293, 330, 330 |
| Without prefetching | 233, 231, 269 | 317, 338, 350 |
| Without request templates | 332, 247, 261 | |

In the same rounds the first release carried 3,673, 3,786 and 4,010 viewers over HTTP/2, the new code 4,194, 4,147 and 4,211, and nginx 1,124, 1,124 and 1,203. On that machine the first release already had 3.3 times nginx, so the ratio depends on the machine about as much as on these changes, which gain 11%.

**Request templates** (about 12%, against the library's decoder alone). A browser's requests differ only in the path. A block that has only table indexes and a literal path cannot change the HPACK table, so the connection remembers what those indexes mean. We first thought of caching whole blocks for each loop. That would have hit always in the benchmark, and never with playback tokens or different browsers. Only the Huffman decoding of the path is shared in that way. The templates replaced our own HPACK decoder.

**Prefetching** (about 5%, with overlapping ranges). While a loop serves one connection it reads a byte of each cache line of the next three, one pointer deeper at each step. An HTTP/2 connection holds its first four streams inline for that. We later removed the prefetcher: it needed `unsafe`, and its gain was within the noise. The inline streams stay, as they save allocations.

## Rejected

| Option | Gain | Why not |
|---|---|---|
| AES-GCM in 512-bit assembly (`internal/delivery/httpserver/aesgcm` in `67dbed6`) | 8.2 to 8.6 GB/s against the library's 2.6 to 3.6. With the two options below, 250 µs against 350 over HTTP/2, in single runs on the shared machine | Our own cryptography and assembly do not ship |
| TLS 1.3 records sealed and opened by us, after a `crypto/tls` handshake (`1c23654`) | 245, 203, 227 µs against 216, 225, 277, so none that we can show. 32 kB a viewer against 43 | The same |
| `PREFETCHT0` in assembly (`3ba0cff`) | Not compared with plain loads | The same. The instruction still took 5.8% of the profile, so it hid less than we expected |
| Unrolling the assembly's counter mode four times | None above the noise. GHASH was two thirds of the time | |
| Fewer connections in a round, so that a request is read while its socket is still cached | Not built | It would work only on loopback, where the request follows within microseconds |
| Waking a loop at most every 2 ms | Not built | 1,000 channels caused only 1,500 wake-ups a second, which we put at 3% of the edge |

## Joins and channels

One edge with 1,000 channels and 5,000 push viewers at 50 kbit/s used 1.4 cores (shared). We expected the edge's state for each channel to dominate. It was 6%, and polling the responses 5%. Socket writes were 39%, the links with distribution 20% and Go's scheduler with its monitor thread 20%. The monitor wakes at every ordinary system call after an idle moment, so the edge's remaining calls for each join and broadcast became raw ones.

At 1,500 joins a second a plain join and its close cost about 130 µs, of which the edge's request handling is a quarter. We left that code alone. With LL-HLS viewers on 200 channels, rendering playlists was 14%, two thirds of it gzip. A fixed-Huffman encoder of our own could save most of that, and was not built.

## Bursts of joins

A loop admits one new connection in each round of up to 128 writes, and runs its TLS handshake as a coroutine. Joins get all the time that is left, and about a tenth of a saturated loop. This replaced a goroutine, a duplicated descriptor and a token for each handshake.

One core with 4,000 push viewers over TLS, quiet, two windows in each of three rounds:

| Burst within 1 s | Version | Existing viewers' p99 | Joins with video after 4 s |
|---|---|---|---|
| 2,000, more than the core can take | First release | 129 to 198 ms | 1,261 to 1,873 |
| | Admission in the loop | 122 to 357 ms | 1,392 to 1,822 |
| 1,000 | Admission in the loop | 110 to 359 ms | All, except 826 and 549 on a busy host |
| | And a busy loop waits in Go's poller every 4 ms | 107 to 142 ms | All |

Admission in the loop was no better than the tokens by itself. It stays because it also covers plain connections, and because it gives an order that a test can check. We attribute its slow windows to Go's scheduler, which does not poll the network while a goroutine that has yielded is runnable, so that the links waited for the monitor thread. The last row removes that wait, and was faster for the joins in five of six pairs of windows and equal in the sixth.

A node that is saturated now also refuses joins without a stated capacity. That rule has a unit test, and was not measured under a real overload.

## More cores

Push over TLS at 6 Mbit/s, quiet, commit `b450519`. The floor server now divides a channel's viewers among its cores. The vCPUs waited 80, 313 and 227 s for the host in the three rounds, against 2 s in most single-core rounds.

| Traffic | Server | Viewers on 1 core | On 8 cores | Ratio | Median CPU µs on 1 and 8 cores |
|---|---|---|---|---|---|
| One channel | livedge | 1,661, 1,778, 1,720 | 11,451, 9,404, 11,803 | 6.9, 5.3, 6.9 | 550, 680 |
| | Floor | 1,995, 1,450, 1,903 | 13,612, 13,111, 12,267 | 6.8, 9.0, 6.4 | 498, 593 |
| 20 channels, Zipf | livedge | 1,661, 1,661, 1,661 | 10,647, 9,594, 9,509 | 6.4, 5.8, 5.7 | 575, 821 |
| | Floor | 2,114, 1,450, 1,561 | 11,581, 10,701, 13,111 | 5.5, 7.4, 8.4 | 490, 626 |

With the low watermark restored (`ab82281`), livedge's ratios were 5.5, 6.8 and 5.9 for one channel and 7.0, 6.3 and 5.5 for Zipf traffic, so the target is missed. In that run push over TLS on one core also cost 141, 170 and 162 µs, against 139 for the first release in an earlier run, while the floor stayed at 135. We suspected a regression from prefetching, wrongly. Run alternately on one machine with `livedge capacity --rounds 1 --fixed-windows 3 livedge/push/http2-tls@5000`, the last windows of three runs cost 182, 178 and 176 µs on the first release and 163, 159 and 164 on `5501890`.

The floor's ratios above 7 are searches on one core that ended at 72 to 77% of it. Its CPU time is the better guide: a viewer costs 19% more on 8 cores with one channel and 28% more with Zipf traffic, which allows ratios of 6.7 and 6.3. The server and its load keep 22 vCPUs busy, and the profiles on 1 and 8 cores have the same shape, with no lock. Only the kernel's clearing and freeing of pages grows. With Zipf traffic on 8 cores, AES-GCM was 37% of the profile, socket writes 42%, copies 8%, and the scheduler and the garbage collector 1% together.

## Busy edges

`steady.yaml` cannot load 12 whole cores from one machine, so `busy-edges.yaml` limits each edge with a cgroup. Its `cpu_cores` was found by these runs, one each:

| `cpu_cores` | Viewers | Mean use of the limit | Refused joins | Worst region's p99 | In the host's region | Verdict |
|--:|--:|--:|--:|--:|--:|---|
| 0.20 | 3,000 | 96% | 24,996 | infinite | infinite | Far over capacity |
| 0.29 | 3,750 | 77% | 0 | 830 ms | 800 ms or less | Passes, so 3,000 is under 80% |
| 0.29 | 3,000 | 66% | 0 | 835 ms | 795 ms | Passes |
| 0.24 | 3,750 | 93% | 3,064 | infinite | infinite | Over capacity |
| 0.24 | 3,000 | 87% | 165 | 860 ms | 860 ms | Over capacity, with 5 violations of P4 |
| 0.26 | 3,750 | 88% | 246 | 845 ms | 830 ms | Over capacity, with 12 violations of P4 |
| 0.26 | 3,000 | 75% | 0 | 835 ms | 795 ms | Passes, and is the shipped value |

The rows are in the order of the runs, and the code changed between them. The last two are commit `bf216e4`. What ends an edge's capacity here is admission, which refuses joins in any second with 95% of the stated CPU, and not delay. The checker counts a refused viewer's wait as silence.
