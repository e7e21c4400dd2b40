# Moves every channel between single frames, longer chunks and whole parts, under
# the load of steady.yaml. No frame may be skipped or duplicated.
seed: 1
duration: 60s
topology_file: topologies/six-regions.yaml
read_back_share: 0.2
channels:
  - {name: shows, count: 100, bitrate_variation: 0.2, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 2700, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
  - {name: hls, protocol: hls, count: 300, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
moves:
  - {at: 12s, cut: 2, chunk_ms: 100}
  - {at: 20s, cut: 3, chunk_ms: 200}
  - {at: 29s, cut: 2}
  - {at: 36s, cut: 4, chunk_ms: 200}
  - {at: 50s, cut: 2, chunk_ms: 100}
thresholds:
  - {figure: delay_ms.p99, max: 1499, region: each, popularity: each}
  - {figure: placement.moved_share, min: 1}
  - {figure: healthy_gaps, max: 0}
  - {figure: skips, max: 0}
  - {figure: frames.lost, max: 0}
