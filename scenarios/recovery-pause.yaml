# Every regional node is paused for 60 s. Viewers are within budget 10 s later.
# cpu_cores makes the steady load about 75% on the machine of docs/reference/replication.md. Elsewhere, scale it by tiers.regional.cpu_cores.
seed: 1
duration: 110s
read_back_share: 0.01
topology:
  regions: [{name: washington, cpu_cores: 0.38}, {name: dallas, cpu_cores: 0.38}, {name: frankfurt, cpu_cores: 0.38}]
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
  - {at: 10s, for: 60s, kind: pause, target: role/regional}
thresholds:
  - {figure: out_of_budget_share, max: 0.01, from: 80s, every_second: true}
  - {figure: origin_starts.max_per_channel, max: 3}
  - {figure: frames.lost, max: 0}
