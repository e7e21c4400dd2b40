# Loses a regional site and an edge site under 2,000 channels, and continues until
# the lost replicas are replaced. It is sized for separate machines of 8 cores, one
# for each node, of which those of the edges also run their viewers (docs/scale.md).
seed: 1
warmup: 10s
duration: 150s
scale: {payload: 0.02, audio: 1}
probes_per_second: 20
read_back_share: 0.002
topology:
  regions: [{name: washington, nodes: 2}, {name: dallas, nodes: 2}, {name: frankfurt, nodes: 2}, {name: tokyo, nodes: 2}]
  round_trips:
    - {from: washington, to: dallas, ms: 31}
    - {from: washington, to: frankfurt, ms: 91}
    - {from: washington, to: tokyo, ms: 164}
    - {from: dallas, to: frankfurt, ms: 123}
    - {from: dallas, to: tokyo, ms: 143}
    - {from: frankfurt, to: tokyo, ms: 233}
  sites:
    - {name: new-york, region: washington, nodes: 2, round_trip_ms: 8}
    - {name: boston, region: washington, round_trip_ms: 15, viewer_share: 0.1}
    - {name: denver, region: dallas, nodes: 2, round_trip_ms: 20}
    - {name: milan, region: frankfurt, nodes: 2, round_trip_ms: 20}
    - {name: osaka, region: tokyo, nodes: 2, round_trip_ms: 8}
channels:
  - {name: shows, count: 2000, ladder_kbps: [4000, 3600, 3300], bitrate_variation: 0.2, send_interval: 50ms}
viewers:
  - {name: push, protocol: push-single, count: 45000, ramp: 15s, session_length: 60s}
  - {name: hls, protocol: hls, count: 5000, ramp: 15s, session_length: 60s}
faults:
  - {at: 30s, kind: kill, target: site/frankfurt, silent: true}
  - {at: 30s, kind: kill, target: site/boston, silent: true}
thresholds:
  - {figure: frames.lost, max: 0}
  - {figure: delay_ms.p99, max: 1499, region: each, from: 35s}
  - {figure: out_of_budget_share, max: 0.0099, from: 35s, every_second: true}
