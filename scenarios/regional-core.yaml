# One regional node, limited to one core, ingests and saves 100 full-ladder channels,
# and relays them to two followers and to its edge site.
seed: 1
duration: 40s
topology:
  regions:
    - {name: washington, cpu_cores: 1}
    - {name: dallas, cpu_cores: 1}
    - {name: frankfurt, cpu_cores: 1}
  round_trips:
    - {from: washington, to: dallas, ms: 31}
    - {from: washington, to: frankfurt, ms: 91}
    - {from: dallas, to: frankfurt, ms: 123}
  sites:
    - {name: new-york, region: washington, round_trip_ms: 8}
    - {name: chicago, region: dallas, round_trip_ms: 22}
    - {name: london, region: frankfurt, round_trip_ms: 14}
read_back_share: 0.02
channels:
  - {name: shows, count: 100, regions: [washington], bitrate_variation: 0.2, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 600, ramp: 5s, popularity: {distribution: uniform}, network: {round_trip: 40ms}}
thresholds:
  - {figure: frames.lost, max: 0}
