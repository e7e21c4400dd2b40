# Every machine loses 10 to 30% of its time, as on a busy hypervisor, and some lose 60% for a second. No work moves.
seed: 1
duration: 60s
topology_file: topologies/several-nodes.yaml
scale: {payload: 0.1}
channels:
  - {name: shows, count: 90, bitrate_variation: 0.2}
viewers:
  - {name: push, count: 450, ramp: 6s, session_length: 45s, popularity: &uniform {distribution: uniform}}
  - {name: hls, protocol: hls, count: 50, ramp: 6s, session_length: 45s, popularity: *uniform}
faults:
  - {at: 5s, kind: steal, target: region/washington, time_share: 0.1, stop_length: 10ms}
  - {at: 5s, kind: steal, target: region/dallas, time_share: 0.3, stop_length: 15ms}
  - {at: 5s, kind: steal, target: region/frankfurt, time_share: 0.2, stop_length: 15ms}
  - {at: 15s, on: 1s, off: 9s, kind: steal, target: node/dallas-regional-0, time_share: 0.45, stop_length: 30ms}
  - {at: 18s, on: 1s, off: 9s, kind: steal, target: node/washington-regional-1, time_share: 0.55, stop_length: 30ms}
  - {at: 21s, on: 1s, off: 9s, kind: steal, target: node/chicago-edge-0, time_share: 0.45, stop_length: 30ms}
thresholds:
  - {figure: origin_starts.total, max: 0}
  - {figure: metrics.livedge_edge_moves_total.total, max: 0}
  - {figure: lost_audio_seconds, max: 0}
  - {figure: frames.lost, max: 0}
