# Four edge sites whose backhaul cannot carry every channel that is watched there.
# Run it with --strategy all-edge, all-regional and most-popular-first to compare.
# The full size needs more than 32 cores. docs/reference/placement.md has the sizes that were run.
seed: 1
warmup: 8s
duration: 90s
scale: {payload: 0.04}
read_back_share: 0.02
topology:
  regions: [{name: washington, nodes: 2}, {name: dallas, nodes: 2}, {name: frankfurt, nodes: 2}]
  round_trips:
    - {from: washington, to: dallas, ms: 31}
    - {from: washington, to: frankfurt, ms: 91}
    - {from: dallas, to: frankfurt, ms: 123}
  sites:
    - {name: boston, region: washington, round_trip_ms: 15, backhaul_mbps: 3000}
    - {name: atlanta, region: washington, round_trip_ms: 25, backhaul_mbps: 3000}
    - {name: chicago, region: washington, round_trip_ms: 20, backhaul_mbps: 3000}
    - {name: toronto, region: washington, round_trip_ms: 20, backhaul_mbps: 3000}
channels:
  - {name: shows, count: 2000, frame_rate: 15}
viewers:
  - {name: push, count: 9000, ramp: 30s, session_length: 45s, accept_steering: true, popularity: {exponent: 0.8}}
  - {name: hls, protocol: hls, count: 500, ramp: 30s, session_length: 45s, popularity: {exponent: 0.8}}
thresholds:
  - {figure: placement.max_moved_share, max: 0.02}
  - {figure: placement.reversals, max: 0}
  - {figure: frames.lost, max: 0}
