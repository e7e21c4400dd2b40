# The edge's HTTP server

## Problem

The first edge served with `net/http`. `livedge capacity` gave it 1,000 LL-HLS viewers per core over HTTP/1.1 and 500 over HTTP/2 with TLS, below nginx, at 190 to 280 kB per viewer. The work that cannot be avoided is one write per viewer and part, plus AES-GCM: the floor server measures 80 to 100 µs per viewer-second plain and 130 to 140 with TLS.

## Options

| Option | Result |
|---|---|
| `net/http`, a goroutine per request | The `baseline` tag. Kept behind `standard_http_server`, and used outside Linux |
| A library server, fasthttp | Half of the event loops' LL-HLS viewers ([below](#a-library-server)), and no HTTP/2, which browsers need for LL-HLS |
| Own event loops with HTTP/1.1 and HTTP/2 | Chosen |

The handler interface was written for the event loops from the start: an exchange is polled, writes references to shared buffers, and names the signal that it waits for. Both servers therefore run the same edge code and the same tests.

## A library server

Commit `1c23654` serves the same edge code with fasthttp 1.80.0 when `LIVEDGE_FASTHTTP=1` and `standard_http_server` are set. The next commit removes it. We gave it every advantage: one exchange and one subscription for each connection, no header normalization, no write timeout, and a hijacked connection with one `writev` a part for push.

| Server, plain HTTP/1.1 | Viewers per core in rounds 1, 2, 3 | CPU µs per viewer-second | kB per viewer |
|---|---|--:|--:|
| `net/http`, LL-HLS | 974, 974, 744 | 1,027 | 216 |
| fasthttp, LL-HLS | 1,838, 1,604, 1,604 | 606 | 150 |
| Event loops, LL-HLS | 3,322, 3,107, 3,197 | 300 | 19 |
| fasthttp, push | 8,590, 8,404, 6,421 | 114 | 30 |

The event loops of that commit lacked `TCP_NOTSENT_LOWAT` ([why](#what-went-wrong)), and the other two servers had it.

## Each change's gain

This section is about the first version. [edge-cpu.md](edge-cpu.md) has the later changes. Viewers per core are medians of three rounds.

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

**Coalescing.** With it, `perf stat` counted 77,495 writes in 2 s for 8,000 push viewers: one per viewer and part. The p99 arrival delay did not rise (69 to 87 ms with it, 79 to 92 without). It bends the rule that audio never waits for video, so the wait is bounded and happens only while the previous part's video came within it. A channel whose video is late pays it once. The limit is now 40 ms: in a cluster with 1,200 channels, 8% of the parts were complete more than 20 ms after their entry, and 1.7% after more than 40 ms. Each miss costs a second write for that part and the next. The gain in CPU was not measured.

**HPACK.** The library's decoder was 12% of the profile, and we expected most of that back. The two ranges overlap, so the gain is unproven. Much of the 12% was probably cache misses on the connection's table, which any decoder has. It has since been replaced by the library's decoder behind a cache. `crypto/tls` allocates a few bytes for each read, so LL-HLS over TLS is not free of allocation. A test holds plain HTTP/1.1 playlist and part requests at zero.

## What went wrong

**A burst of TLS handshakes starved the viewers.** The test was 8,000 simultaneous handshakes from h2load against one core with 2,000 viewers, on a busy machine.

| Version | Viewers' p99 during the burst | Handshakes |
|---|---|---|
| A semaphore around each handshake's computation | Over 2 s, with gaps, in 3 of 3 runs | Done in about 4 s |
| And a yield after each acquisition | 580 and 624 ms | Only 131 and 677 done after 4 s |
| A token only for the reply to ClientHello, and a yield every fourth accept | 187 ms; 467 ms with gaps | All done in 7.9 s |

The semaphore alone bounded nothing: Go hands the processor directly from the goroutine that releases to the one that acquires, for a whole time slice. With a token for every step, all handshakes advanced together and none finished. The gaps in one run of the last version had the cause `upstream`, and were not traced. The tokens are now gone: handshakes run inside the loops ([edge-cpu.md](edge-cpu.md#bursts-of-joins)).

**The low watermark was lost for an hour.** To save two system calls a join, commit `593b876` set the socket options on the listener, for accepted sockets to inherit. Go's listeners use Multipath TCP by default, and their sockets do not inherit `TCP_NOTSENT_LOWAT`. The kernel then buffered old video ahead of audio for a slow viewer. No test failed; a model-made audit found it. The options are set on each connection again, and `TestAcceptedSocketHasTheLowWatermark` reads the value back.

**Small writes after a stall.** A connection that blocked for 100 ms wrote 4 KiB at a time for 3 s, so that audio could overtake video on a slow link. On a saturated loop that limits a fast link to 4 KiB per pass. The amount now doubles after each write that leaves at once. We found this by reading, after an eight-core run collapsed; its own effect was not measured.

**The search overshot.** Large steps made the burst of joins, each with a second of media, fail the next window. Joins are now paced by bitrate, and a failed window is measured once more.

## Tests

The same tests run against both servers over HTTP/1.1 and HTTP/2, with and without TLS. Frame-level tests cover flow control, continuation and protocol errors, and curl, nghttp and h2load are test clients. Requests that the HPACK cache answers are compared with the library's decoding, on generated and fuzzed input. h2spec was not run.
