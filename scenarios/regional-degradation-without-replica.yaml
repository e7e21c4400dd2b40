# regional-degradation.yaml for a region that holds no replica: its relays take
# every channel from other regions, and no save depends on it.
seed: 1
warmup: 10s
scale: {payload: 0.04}
topology:
  regions:
    - {name: washington, nodes: 2}
    - {name: dallas, nodes: 2}
    - {name: frankfurt, nodes: 2}
    - {name: sao-paulo, nodes: 2}
  round_trips:
    - {from: washington, to: dallas, ms: 31}
    - {from: washington, to: frankfurt, ms: 91}
    - {from: dallas, to: frankfurt, ms: 123}
    - {from: washington, to: sao-paulo, ms: 118}
    - {from: dallas, to: sao-paulo, ms: 146}
    - {from: frankfurt, to: sao-paulo, ms: 198}
  sites:
    - {name: rio, region: sao-paulo, round_trip_ms: 15}
    - {name: lima, region: sao-paulo, round_trip_ms: 25}
    - {name: denver, region: dallas, round_trip_ms: 20}
    - {name: milan, region: frankfurt, round_trip_ms: 20}
read_back_share: 0.02
channels:
  - {name: remote, count: 1800, regions: [dallas, frankfurt], frame_rate: 15}
  - {name: others, count: 200, regions: [washington], frame_rate: 15}
viewers:
  - {name: popular, count: 1000, ramp: 8s, sites: [sao-paulo]}
  - {name: tail, count: 3000, ramp: 8s, sites: [sao-paulo], popularity: {distribution: uniform}}
  - {name: hls, protocol: hls, count: 200, ramp: 8s, sites: [sao-paulo]}
  - {name: elsewhere, count: 400, ramp: 8s, sites: [dallas, frankfurt], channels: [remote]}
duration: 100s
faults:
  - {at: 20s, for: 15s, kind: degrade, target: site/sao-paulo, delay: 100ms}
  - {at: 35s, for: 15s, kind: degrade, target: site/sao-paulo, delay: 100ms, loss: 0.03}
  - {at: 50s, for: 15s, kind: degrade, target: region/sao-paulo, audio_multiple: 4}
  - {at: 65s, for: 15s, kind: degrade, target: region/sao-paulo, audio_multiple: 2}
thresholds:
  - {figure: placement.max_moved_share, max: 0.02}
  - {figure: placement.reversals, max: 0}
  - {figure: placement.max_move_traffic_share, max: 0.2}
  - {figure: healthy_gaps, max: 0}
  - {figure: frames.lost, max: 0}
  # These viewers' paths have no fault, so their p99 must stay within 50 ms of its value before the first one.
  - {figure: delay_ms.p99, max: 50, cohort: elsewhere, from: 20s, baseline: {from: 8s, to: 20s}}
  # A high baseline would forgive harm, so the limit is also 50 ms above their minimum delay of 720 ms.
  - {figure: delay_ms.p99, max: 770, cohort: elsewhere}
