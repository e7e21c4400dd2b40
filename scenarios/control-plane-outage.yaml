# Stops every controller and the whole registry. Running channels and new viewers
# go on, and every region counts as healthy throughout.
seed: 1
duration: 65s
topology_file: topologies/six-regions.yaml
read_back_share: 0.2
channels:
  - {name: shows, count: 100, bitrate_variation: 0.2, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 2700, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
  - {name: hls, protocol: hls, count: 300, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
faults:
  - {at: 15s, for: 35s, kind: kill, target: role/controller, silent: true}
  - {at: 15s, for: 35s, kind: kill, target: role/registry, silent: true}
thresholds:
  - {figure: delay_ms.p99, max: 1499, region: each, from: 15s, to: 50s}
  - {figure: first_frame_ms.p99, max: 2000, from: 15s, to: 50s}
  - {figure: frames.lost, max: 0}
