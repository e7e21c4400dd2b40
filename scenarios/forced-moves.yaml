# Moves every channel through every pair of cuts, in both directions, under the
# load of steady.yaml. No part may be skipped or duplicated.
seed: 1
duration: 95s
topology_file: topologies/six-regions.yaml
read_back_share: 0.2
channels:
  - {name: shows, count: 100, bitrate_variation: 0.2, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 2700, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
  - {name: hls, protocol: hls, count: 300, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
moves:
  - {at: 8s, cut: 0}
  - {at: 12s, cut: 1}
  - {at: 16s, cut: 2}
  - {at: 20s, cut: 3}
  - {at: 24s, cut: 4}
  - {at: 28s, cut: 0}
  - {at: 32s, cut: 2}
  - {at: 36s, cut: 4}
  - {at: 40s, cut: 1}
  - {at: 44s, cut: 3}
  - {at: 48s, cut: 0}
  - {at: 52s, cut: 3}
  - {at: 56s, cut: 1}
  - {at: 60s, cut: 4}
  - {at: 64s, cut: 2}
  - {at: 68s, cut: 0}
  - {at: 72s, cut: 4}
  - {at: 76s, cut: 3}
  - {at: 80s, cut: 2}
  - {at: 84s, cut: 1}
  - {at: 88s, cut: 0}
thresholds:
  - {figure: delay_ms.p99, max: 1499, region: each, popularity: each}
  - {figure: placement.moved_share, min: 1}
  - {figure: healthy_gaps, max: 0}
  - {figure: skips, max: 0}
  - {figure: frames.lost, max: 0}
