# Measures the regional tier's CPU for 100 full-ladder channels. Each is ingested
# once, saved on all three nodes and relayed to an edge site in each region.
seed: 1
duration: 40s
topology:
  regions: [{name: washington}, {name: dallas}, {name: frankfurt}]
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
  - {name: shows, count: 100, bitrate_variation: 0.2, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 600, ramp: 5s, popularity: {distribution: uniform}, network: {round_trip: 40ms}}
thresholds:
  - {figure: frames.lost, max: 0}
