# The regional nodes need 120% of the CPU time that they get, and later 180%. Every channel keeps its audio.
seed: 1
duration: 90s
read_back_share: 0.01
topology:
  regions: [{name: washington}, {name: dallas}, {name: frankfurt}]
  round_trips:
    - {from: washington, to: dallas, ms: 31}
    - {from: washington, to: frankfurt, ms: 91}
    - {from: dallas, to: frankfurt, ms: 123}
  sites:
    - {name: new-york, region: washington, round_trip_ms: 8}
    - {name: london, region: frankfurt, round_trip_ms: 14}
channels:
  - {name: shows, count: 40, drain_timeout: 2m, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 100, ramp: 3s, popularity: {distribution: uniform}}
faults:
  - {at: 10s, for: 25s, kind: cpu_limit, target: role/regional, cpu_share: 0.83}
  - {at: 45s, for: 25s, kind: cpu_limit, target: role/regional, cpu_share: 0.55}
thresholds:
  - {figure: out_of_budget_share, max: 0.01, from: 80s, every_second: true}
  - {figure: audio_gap_ms.max, max: 1999}
  - {figure: origin_starts.max_per_channel, max: 3}
  - {figure: frames.lost, max: 0}
