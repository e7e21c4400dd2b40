# What each cut gains and costs, as viewers and the controller see it

## Problem

The controller's model started with guessed costs. The design expected filtering at the edge to speed up rendition switches, packaging at the edge to avoid a burst at the end of each part, and manifests at the edge to save round trips. A controller that optimizes guesses moves channels for nothing.

## Measurement

`livedge bench scenarios/cut-comparison.yaml`, full payload, on one 8-core virtual machine. Each site has either 19 to 25 tail channels with 32 viewers, or 3 hot channels with 60. A quarter of the viewers use LL-HLS, and every last mile varies between 0.9 and 6 Mbit/s. Every channel is pinned to each cut for 20 s, and the figures are differences of the edge node's metrics over the last 15 s. It is one run, so differences under about 5% are noise: the watched renditions change between the windows.

The age is that of a video part when the site can serve it, from the capture of its end. Each cell is mean age in ms / edge CPU in millicores / backhaul in Mbit/s.

| Site | Cut 0 | Cut 1 | Cut 2 | Cut 3 | Cut 4 |
|---|---|---|---|---|---|
| tail, 20 ms round trip | 141 / 156 / 107 | 140 / 119 / 53 | 140 / 121 / 48 | 141 / 115 / 52 | 142 / 110 / 48 |
| tail, 220 ms | 241 / 137 / 82 | 240 / 113 / 46 | 240 / 107 / 39 | 241 / 107 / 44 | 242 / 106 / 46 |
| tail, 60 ms and 3% loss | 242 / 136 / 82 | 223 / 120 / 45 | 227 / 116 / 48 | 222 / 108 / 38 | 230 / 109 / 48 |
| tail, capped at 70 Mbit/s | 551 / 164 / 64 | 231 / 155 / 47 | 185 / 135 / 40 | 242 / 125 / 34 | 273 / 145 / 52 |
| hot, 20 ms | 142 / 109 / 13 | 141 / 115 / 13 | 141 / 111 / 13 | 142 / 110 / 13 | 143 / 115 / 13 |
| hot, 220 ms | 242 / 110 / 13 | 241 / 115 / 13 | 241 / 114 / 13 | 242 / 112 / 13 | 243 / 110 / 13 |
| hot, 60 ms and 3% loss | 225 / 115 / 13 | 223 / 118 / 13 | 221 / 119 / 13 | 223 / 117 / 13 | 223 / 122 / 13 |
| hot, capped at 18 Mbit/s | 202 / 142 / 13 | 203 / 145 / 13 | 202 / 143 / 13 | 203 / 143 / 13 | 207 / 143 / 13 |
| The regional node that feeds all eight, millicores | 280 | 266 | 256 | 294 | 335 |

The capped tail row was measured before the link's shedding was reworked, and its p99 ages were 1.4 to 3.3 s in every cut. It shows only that cut 0 fills the link.

| Stage | Measured time |
|---|---|
| filtering | too small to time: it selects a set of tracks |
| audio extraction | 0.4 µs per channel-second |
| packaging | 50 to 110 µs per track-second |
| manifest | 170 µs per playlist-second, and 20 kbit/s on the backhaul in cut 4 |

## What it showed

- **Cuts 1 to 4 have the same delay, within about 2 ms.** Parts travel before they are saved, so even a whole part reaches the site about when its save notice does. Playlists are pushed, so cut 4 costs no round trip. The wrong guess was a burst delay of a part's serialization time plus a quarter of the link's loss tail: it predicted 28 ms on the capped hot site, where 1 ms was measured. The model now starts from 2 ms and learns the rest.
- **Cut 1 never wins.** Audio extraction costs nothing, and cut 2 sends less.
- **Cut 0 doubles a tail channel's backhaul and memory**, and is free for a hot channel, whose renditions are all watched. Its one gain is that a switch to an unwatched rendition needs no upstream round trip. A fixed charge for that wait, of 15% of the round trip, would have sent every tail channel to cut 0 on a slow link, whether or not its viewers ever switch. The controller now measures each site's switch rate.
- **Cuts 3 and 4 move about 10% of a lightly loaded edge's CPU to the regional node.** They win only when edge CPU is the limit. With 500 channels on one saturated 8-core machine, pinning everything to cut 4 was the one cut that tipped the run into overload.
- **Our players keep about 700 ms of delay**, so an earlier arrival is worth nothing on a healthy path. The first objective used the arrival time and reported 470 ms where viewers had 720.

So the choice of cut matters much less than the design assumed. What the controller gains, it gains from backhaul: which renditions cross it, and at how many sites a small channel is watched ([placement-scarcity.md](placement-scarcity.md)). Cut 2 is the default.
