# What each cut gains and costs on one backhaul

## Problem

The controller needs to know what moving a stage really changes. The design
expected each stage at the edge to save delay. This entry measures the hop alone;
`placement-cuts.md` has the figures that viewers see.

## Method

`go test ./internal/delivery/distribution -run '^$' -bench Cuts -benchtime 20x` at commit
0c1bb83: real transport with TLS, the emulator in stream mode, a 30 ms backhaul, 8
channels at full payload, one run of 20 s for each cell (800 parts), five cells at a
time on an otherwise idle 8-core AMD EPYC VM. The origin saves 15 ms after a cut, so
the floor is 30 ms, or 130 ms on the slow link (100 ms more each way). The lossy link
loses 3%. The capped link has 1.5 times the watched video's rate.

A hot channel has viewers on three renditions and four playlists. A tail channel has
push viewers on the top rendition.

## Results

Delay from the cut of a top-rendition part to its release at the edge, p50 / p99 in ms.
Every part arrived in every cell.

| Channel, link | Cut 0 | Cut 1 | Cut 2 | Cut 3 | Cut 4 |
|---|---|---|---|---|---|
| hot, healthy | 34 / 37 | 35 / 37 | 35 / 37 | 35 / 37 | 34 / 36 |
| hot, slow | 134 / 137 | 134 / 137 | 134 / 137 | 134 / 137 | 134 / 137 |
| hot, lossy | 36 / 91 | 36 / 91 | 36 / 86 | 54 / 92 | 54 / 92 |
| hot, capped | 38 / 57 | 38 / 58 | 37 / 56 | 35 / 44 | 36 / 44 |
| tail, healthy | 34 / 37 | 34 / 37 | 34 / 37 | 34 / 37 | 34 / 37 |
| tail, slow | 134 / 137 | 134 / 137 | 134 / 137 | 134 / 137 | 134 / 137 |
| tail, lossy | 36 / 87 | 35 / 87 | 36 / 87 | 54 / 91 | 54 / 91 |
| tail, capped | 39 / 87 | 39 / 56 | 38 / 56 | 35 / 43 | 35 / 44 |

Mean time until an unwatched rendition of a tail channel has caught up, in ms:

| Link | Cut 0 | Cut 1 | Cut 2 | Cut 3 | Cut 4 |
|---|---|---|---|---|---|
| healthy | 0.1 | 33 | 33 | 32 | 33 |
| slow | 0.1 | 232 | 233 | 232 | 233 |
| lossy | 0.1 | 65 | 65 | 78 | 69 |
| capped | 138 | 108 | 108 | 108 | 99 |

Cost per channel on the healthy link:

| | Cut 0 | Cut 1 | Cut 2 | Cut 3 | Cut 4 |
|---|---|---|---|---|---|
| hot: backhaul, kbit/s | 4,288 | 4,287 | 4,284 | 4,295 | 4,374 |
| hot: stage time at the edge, µs/s | 1,051 | 1,041 | 1,028 | 756 | 0 |
| hot: stage time at the relay, µs/s | 0 | 0 | 1 | 317 | 1,148 |
| hot: edge memory, MB | 4.4 | 4.4 | 4.4 | 4.5 | 4.5 |
| tail: backhaul, kbit/s | 4,288 | 2,579 | 2,576 | 2,583 | 2,580 |
| tail: stage time at the edge, µs/s | 179 | 166 | 173 | 0 | 0 |
| tail: stage time at the relay, µs/s | 0 | 0 | 1 | 176 | 161 |
| tail: edge memory, MB | 4.4 | 2.7 | 2.7 | 2.7 | 2.7 |

## Conclusions

- **On a link that loses nothing, no cut is faster than another.** The hop is 4 ms
  above its floor at p50. A relay pushes playlists and parts ahead of any request, so
  cut 4 has none of the round trips that the design charged to a regional manifest.
  Making it a pull-through cache would have flattered the controller.
- **Filtering at the edge** saves one backhaul round trip on a rendition switch, for
  66% more backhaul and memory on a tail channel and nothing on a hot one. On a capped
  link it loses: the unwatched renditions congest the link before they are shed.
- **Audio extraction never matters.** Audio already travels in the index record, so
  the stage only removes the origin's state: 3 kbit/s and 1 µs/s. Cut 1 never beats cut 2.
- **Packaging at the edge** allows prefixes. They save 18 ms at p50 under loss, since
  a retransmission then overlaps the rest of the part, and at most 6 ms at p99. Wrong
  guess: that they would win on a capped link. They lost 13 ms at p99 there. Why was
  not traced.
- **The manifest is the expensive stage**, three quarters of a hot channel's stage
  time. At the relay it runs once for all the region's sites and costs 2% more backhaul.
  Rendering one playlist takes 14 µs in a tight loop (`go test ./internal/delivery/stage -bench .`)
  and about 38 µs here, where it runs between other work.
- Stage time is small beside the cost of a viewer, so backhaul is the resource that
  placement decides.

## Moves

The design ran the old and the new stage together until the new one had part N. That
overlap costs backhaul when it is scarcest. Instead each message states its form, and
an edge can finish the chain from any form, so the relay changes form at part N and
sends nothing twice. `TestMovesBetweenAllCutsSkipAndRepeatNothing` makes all 20 moves
in virtual time with no duplicate byte, no fetch and no added delay.
