# Capacity of one edge at commit `c83c650`

These were the headline figures until we found that 20 channels on one saturated core say little about a site with hundreds of channels ([edge-loop-groups.md](edge-loop-groups.md)). They precede the datagram links and admission by loop utilization. docs/performance.md has the current figures and the method.

One core serves about 11,000 push viewers, or 6,100 with TLS. It serves 3,100 LL-HLS viewers over HTTP/1.1, and 4,400 over HTTP/2 with TLS.

All figures are at full payload, on a 32-vCPU AMD EPYC virtual machine with Go 1.26, over loopback. The sender therefore also pays for the receiver's kernel work, and no figure includes a network card, loss or a last-mile round trip.

## Viewers per core

```sh
git worktree add /tmp/baseline beab4c6 && go build -C /tmp/baseline -o livedge ./cmd/livedge
livedge capacity --baseline /tmp/baseline/livedge {mediamtx,varnish,livedge,nginx,baseline}/hls/http1 \
  {livedge,nginx,baseline}/hls/http2-tls {livedge,floor,baseline}/push/http1 \
  {livedge,baseline}/push/http2-tls floor/push/http1-tls
```

The servers alternate within each of three rounds. CPU and memory are medians at the largest passing step. The machine's host had other guests, and one case varies by up to 30% between rounds.

| Delivery | Server | Viewers in rounds 1, 2, 3 | CPU µs per viewer-second | kB per viewer |
|---|---|---|--:|--:|
| LL-HLS, HTTP/1.1 | **livedge** | 3,555, 2,900, 3,104 | 293 | 18 |
| | nginx 1.22 | 1,338, 1,250, 1,417 | 586 | 40 |
| | Varnish 7.1 | 917, 982, 982 | 1,018 | 219 |
| | Commit `beab4c6` (`net/http`) | 1,127, 853, 974 | 1,027 | 186 |
| | MediaMTX 1.17.1 | 592, 516, 600 | 1,693 | 345 |
| LL-HLS, HTTP/2 and TLS | **livedge** | 4,412, 3,600, 4,567 | 213 | 32 |
| | nginx 1.22 | 1,012, 1,033, 1,324 | 825 | 83 |
| | Commit `beab4c6` | 430, 430, 461 | 2,131 | 288 |
| Push, HTTP/1.1 | **livedge** | 11,000, 10,198, 12,595 | 90 | 6 |
| | Floor | 10,701, 10,427, 12,253 | 89 | 2 |
| | Commit `beab4c6` | 3,900, 4,174, 4,671 | 225 | 53 |
| Push, HTTP/2 and TLS | **livedge** | 7,063, 5,856, 6,124 | 162 | 26 |
| | Floor (HTTP/1.1 and TLS) | 7,170, 6,700, 7,170 | 135 | 4 |
| | Commit `beab4c6` | 1,689, 1,400, 1,471 | 576 | 143 |

livedge can pass the floor because a saturated edge sends two waiting parts in one write, and the floor never does. nginx over HTTP/1.1 reaches the limit on delay at 71 to 83% of its core. Memory is the growth of the resident set, without socket buffers. The same edge on fasthttp serves half as many LL-HLS viewers ([journal](edge-http-server.md#a-library-server)).

| Target | Measured in rounds 1, 2, 3 | Result |
|---|---|---|
| LL-HLS over HTTP/1.1: 2 times nginx | 2.7, 2.3, 2.2 | Met |
| LL-HLS over HTTP/2 and TLS: 3 times nginx | 4.4, 3.5, 3.4 | Met |
| Push: 5 times nginx's LL-HLS | Plain 8.2, 8.2, 8.9; TLS 7.0, 5.7, 4.6 | Met, except with TLS in round 3 |
| Push: floor at most 1.5 times livedge | Plain 1.0, 1.0, 1.0; TLS 1.0, 1.1, 1.2 | Met |
| 40 kB per push viewer, 64 kB per LL-HLS viewer | 26 and 32 with TLS | Met |
| 6.5 times the viewers on 8 cores | One channel 5.5, 6.8, 5.9; Zipf 7.0, 6.3, 5.5 | Missed at the median |

## More cores

```sh
livedge capacity --cores 8 --channels 1 --video-bitrate 6000000 livedge/push/http2-tls floor/push/http1-tls
```

The higher bitrate keeps the audience under this machine's limit of 20,000 open files per process. The floor's rows are from a separate run.

| Traffic | Server | Viewers on 1 core in rounds 1, 2, 3 | On 8 cores | CPU µs per viewer-second on 1 and 8 cores |
|---|---|---|---|---|
| One channel | **livedge** | 1,659, 1,550, 1,776 | 9,150, 10,487, 10,487 | 585, 749 |
| | Floor | 1,995, 1,450, 1,903 | 13,612, 13,111, 12,267 | 498, 593 |
| 20 channels, Zipf | **livedge** | 1,267, 1,554, 1,776 | 8,893, 9,800, 9,800 | 574, 808 |
| | Floor | 2,114, 1,450, 1,561 | 11,581, 10,701, 13,111 | 490, 626 |

On 8 cores the server and its load keep about 20 vCPUs busy, and each of them slows down. The floor's CPU time allows it ratios of 6.7 and 6.3. livedge's allows 6.2 and 5.7, and its profile shows no lock.

## Delay on busy edges

```sh
TMPDIR=/dev/shm livedge bench scenarios/busy-edges.yaml
```

This is the load of `steady.yaml`, with each of the 12 edges limited to 0.26 cores. Its 3,000 viewers are over 80% of the capacity: with `--scale-viewers 1.25` the edges refuse joins and the run fails. On another processor, change `cpu_cores` in `topologies/six-regions-limited.yaml` until that holds. The figures are from one run, with no violation.

| p99 from capture to playout, ms | Washington | Dallas | Frankfurt | Tokyo | São Paulo | Sydney | Target |
|---|--:|--:|--:|--:|--:|--:|--:|
| All viewers | 775 | 770 | 820 | 815 | 835 | 835 | 1,000 |
| Viewers in their host's region | 755 | 750 | 765 | 795 | 795 | 795 | 800 |

The second target has a margin of only 5 ms in the three regions whose nearest neighbor is 115 ms or more away, because a part is saved there before it is shown.

The waterfall follows the oldest sample of a video part. Hops are means from the nodes' metrics. Floors are means over all pairs of a host's region and an edge site.

| Hop | Floor, ms | Measured, ms | The floor is |
|---|--:|--:|---|
| Filling the part | 200 | 200 | The part's duration |
| Encoder and uplink, until the cut | 82 | 98 | 100 ms and 15 ms, less the duration of the last frame |
| Saving, and travel to the viewer's region | 92 | 110 | The path from the origin through a follower to that region |
| Travel to the edge site, and packaging | 11 | 14 | Half the site's round trip |
| Last mile | 20 | not measured | Half its round trip |
| Edge queue, last mile and player's buffer together | | 323 | The median delay less the hops above |
| Capture to playout | 405 | 745 at p50, 825 at p99 | |

Up to the edge, the pipeline is 37 ms above its floor. Most of the rest is the player's buffer, whose target is at least 720 ms from capture ([players.md](../docs/reference/players.md)).

## Bursts of joins

```sh
livedge capacity --rounds 1 --fixed-windows 2 --burst 1000 livedge/push/http2-tls@4000
```

An event loop serves its viewers first, and admits one new connection after at most 128 writes. When 1,000 viewers with full TLS handshakes join 4,000 on one core within a second, the existing viewers' p99 is 107 to 142 ms in six windows. Every new viewer gets video; the p99 of that wait is 0.5 to 1.3 s, and over 2 s in one window. This was measured without the low watermark on the sockets.

## Mass switch

```sh
livedge bench scenarios/mass-switch.yaml
```

Half of 3,000 viewers switch to a cold channel within one second. In one run the p99 time to their first frame is 565 ms, and no viewer stalls.

## Memory under churn

```sh
livedge capacity --rounds 1 --fixed-windows 30 --window 2m --session-length 30s \
  --channels 5 --video-bitrate 200000 livedge/push/http2-tls@1000 livedge/hls/http2-tls@500
```

This is one run of each case with the first release, at reduced payload, on a machine that had other work.

| Viewers | Joins in the hour | kB per viewer after 2 and 60 minutes |
|---|--:|---|
| 1,000 push | about 120,000 | 24, 26 |
| 500 LL-HLS | about 60,000 | 35, 38 |

Both processes grew by about 2 MB.
