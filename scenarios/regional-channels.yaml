# Half the load of regional-degradation.yaml on three regional nodes, without its faults.
# tools/find_channel_limit.py scales it to find the most streamed channels that fit (docs/performance.md).
seed: 1
warmup: 7s
duration: 25s
scale: {payload: 0.04}
read_back_share: 0.002
topology:
  regions: [{name: washington}, {name: dallas}, {name: frankfurt}]
  round_trips:
    - {from: washington, to: dallas, ms: 31}
    - {from: washington, to: frankfurt, ms: 91}
    - {from: dallas, to: frankfurt, ms: 123}
  sites:
    - {name: boston, region: washington, round_trip_ms: 15}
    - {name: atlanta, region: washington, round_trip_ms: 25}
    - {name: denver, region: dallas, round_trip_ms: 20}
    - {name: milan, region: frankfurt, round_trip_ms: 20}
channels:
  - {name: remote, count: 900, regions: [dallas, frankfurt], frame_rate: 15, drain_timeout: 2s}
  - {name: local, count: 100, regions: [washington], frame_rate: 15, drain_timeout: 2s}
viewers:
  - {name: popular, count: 500, ramp: 8s, sites: [washington]}
  - {name: tail, count: 1500, ramp: 8s, sites: [washington], popularity: {distribution: uniform}}
  - {name: hls, protocol: hls, count: 100, ramp: 8s, sites: [washington]}
  - {name: elsewhere, count: 200, ramp: 8s, sites: [dallas, frankfurt], channels: [remote]}
thresholds:
  - {figure: out_of_budget_share, max: 0.01}
  - {figure: frames.lost, max: 0}
  # Whole parts take over 500 ms, so nodes that give up streaming fail here.
  - {figure: delay_ms.p50, max: 450, cohort: tail, from: 10s}
