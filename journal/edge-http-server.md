# The edge's HTTP server

## Problem

The first edge served with `net/http`. `livedge capacity` gave it 1,000 LL-HLS viewers per core over HTTP/1.1 and 500 over HTTP/2 with TLS, below nginx, at 190 to 280 kB per viewer. The work that cannot be avoided is one write per viewer and part, plus AES-GCM: the floor server measures 80 to 100 µs per viewer-second plain and 130 to 140 with TLS.

## Options

| Option | Result |
|---|---|
| `net/http`, a goroutine per request | The `baseline` tag. Kept behind `standard_http_server`, and used outside Linux |
| A library server such as fasthttp | Not built and not measured here. It has no HTTP/2, which browsers need for LL-HLS, and it still parks a goroutine per request |
| Own event loops with HTTP/1.1 and HTTP/2 | Chosen |

The handler interface was written for the event loops from the start: an exchange is polled, writes references to shared buffers, and names the signal that it waits for. Both servers therefore run the same edge code and the same tests.

## Each change's gain

Viewers per core are medians of three rounds; docs/performance.md has every round.

| Change | Without | With |
|---|---|---|
| Event loops and the two changes below, LL-HLS over HTTP/1.1 | 998 viewers | 3,211 |
| The same, LL-HLS over HTTP/2 and TLS | 494 | 3,500 |
| The same, push | 4,281 | 12,199 |
| The same, push over HTTP/2 and TLS | 1,833 | 7,214 |
| Audio waits up to 20 ms for its video, 5,000 push viewers | 126, 123, 126 µs per viewer-second | 107, 98, 98 |
| The same, 1,500 LL-HLS viewers over HTTP/2 and TLS | 377, 377, 350 µs | 323, 267, 277 |
| Own HPACK decoder, LL-HLS over HTTP/2 and TLS | 3,941, 3,941, 3,663 viewers | 3,536, 4,453, 4,186 |

The event loops were not measured without the other two changes. `--disable write_coalescing` repeats the second comparison.

**Coalescing.** With it, `perf stat` counted 77,495 writes in 2 s for 8,000 push viewers: one per viewer and part. The p99 arrival delay did not rise (69 to 87 ms with it, 79 to 92 without). It bends the rule that audio never waits for video, so the wait is bounded and happens only while the previous part's video came within it. A channel whose video is late pays it once.

**HPACK.** The library's decoder was 12% of the profile, and we expected most of that back. The two ranges overlap, so the gain is unproven. Much of the 12% was probably cache misses on the connection's table, which any decoder has. The decoder stays because it allocates nothing for a browser's request. `crypto/tls` still allocates a few bytes for each read, so LL-HLS over TLS is not free of allocation. A test holds plain HTTP/1.1 playlist and part requests at zero.

## Where the time goes now

- Plain push: 83% is in the kernel, and 38% of the total is the loopback receive path.
- LL-HLS over HTTP/2 and TLS: 39% kernel, 16% AES-GCM, 6% copies around `crypto/tls`. The rest is flat; no function of ours exceeds 4%. Each connection is visited twice per part, once to write and once to read, with a cold cache both times. That case reaches 2.8 times nginx, short of the target of 3. Not tried: keeping a connection's streams in one allocation, prefetching, and sealing TLS records outside `crypto/tls`.
- Eight cores give 6.0 to 6.3 times one core, short of 6.5. The profile of one hot channel on eight cores shows no lock or shared counter of ours. `openssl speed` on the same machine gave 3.4 to 3.8 GB/s per process alone or in pairs, and 2.6 GB/s each with 20 processes, which would account for the loss.

## What went wrong

**A burst of TLS handshakes starved the viewers.** The test was 8,000 simultaneous handshakes from h2load against one core with 2,000 viewers, on a busy machine.

| Version | Viewers' p99 during the burst | Handshakes |
|---|---|---|
| A semaphore around each handshake's computation | Over 2 s, with gaps, in 3 of 3 runs | Done in about 4 s |
| And a yield after each acquisition | 580 and 624 ms | Only 131 and 677 done after 4 s |
| A token only for the reply to ClientHello, and a yield every fourth accept | 187 ms; 467 ms with gaps | All done in 7.9 s |

The semaphore alone bounded nothing: Go hands the processor directly from the goroutine that releases to the one that acquires, for a whole time slice. With a token for every step, all handshakes advanced together and none finished. The gaps in one run of the last version had the cause `upstream`, and were not traced.

**Small writes after a stall.** A connection that blocked for 100 ms wrote 4 KiB at a time for 3 s, so that audio could overtake video on a slow link. On a saturated loop that limits a fast link to 4 KiB per pass. The amount now doubles after each write that leaves at once. We found this by reading, after an eight-core run collapsed; its own effect was not measured.

**The search overshot.** Large steps made the burst of joins, each with a second of media, fail the next window. Joins are now paced by bitrate, and a failed window is measured once more.

## Tests

The same tests run against both servers over HTTP/1.1 and HTTP/2, with and without TLS. Frame-level tests cover flow control, continuation and protocol errors, and curl, nghttp and h2load are test clients. The HPACK decoder is compared with the library's on generated and fuzzed input. h2spec was not run.
