# The edge tier is offered 150% of what its processors can serve. Admitted viewers
# keep their budget, and the rest are refused. edge_capacity depends on the
# processor: set it to livedge_edge_viewers of a full node, and scale the viewers.
seed: 1
duration: 60s
topology:
  regions: [{name: washington}, {name: dallas}, {name: frankfurt}]
  round_trips:
    - {from: washington, to: dallas, ms: 31}
    - {from: washington, to: frankfurt, ms: 91}
    - {from: dallas, to: frankfurt, ms: 123}
  sites:
    - {name: boston, region: washington, nodes: 2, round_trip_ms: 15, viewer_share: 2, cpu_cores: 0.5}
    - {name: london, region: frankfurt, round_trip_ms: 14, viewer_share: 1, cpu_cores: 0.5}
edge_capacity: {viewers_per_node: 750}
channels:
  - {name: shows, count: 20, bitrate_variation: 0.2}
viewers:
  - {name: push, tls: true, count: 3040, ramp: 15s, session_length: 45s}
  - {name: hls, protocol: hls, tls: true, count: 335, ramp: 15s, session_length: 45s}
thresholds:
  - {figure: healthy_delay_ms.p99, max: 1499}
  - {figure: served_capacity_share, min: 0.9, from: 30s}
  - {figure: frames.lost, max: 0}
