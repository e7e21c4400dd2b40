# The link between two regions is degraded, and later cut. The other regions offer a detour throughout.
# Video is within budget from 5 s after each fault's start, and from 5 s after its end.
seed: 1
duration: 70s
read_back_share: 0.05
topology:
  regions: [{name: washington}, {name: dallas}, {name: frankfurt}, {name: sao-paulo}]
  round_trips:
    - {from: washington, to: dallas, ms: 31}
    - {from: washington, to: frankfurt, ms: 91}
    - {from: dallas, to: frankfurt, ms: 123}
    - {from: washington, to: sao-paulo, ms: 118}
    - {from: dallas, to: sao-paulo, ms: 146}
    - {from: frankfurt, to: sao-paulo, ms: 198}
  sites:
    - {name: new-york, region: washington, round_trip_ms: 8}
    - {name: london, region: frankfurt, round_trip_ms: 14}
    - {name: rio, region: sao-paulo, round_trip_ms: 8}
channels:
  - {name: shows, count: 24, keyframe_interval: 2s, bitrate_variation: 0.4, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 216, ramp: 4s, popularity: &uniform {distribution: uniform}}
  - {name: hls, protocol: hls, count: 24, ramp: 4s, popularity: *uniform}
faults:
  - {at: 10s, for: 15s, kind: degrade, target: site/washington, peer: site/frankfurt, delay: 150ms, loss: 0.03, mbps: 10}
  - {at: 40s, for: 15s, kind: partition, target: site/washington, peer: site/sao-paulo}
thresholds:
  - {figure: out_of_budget_share, max: 0.01, region: each, from: 15s, to: 25s}
  - {figure: out_of_budget_share, max: 0.01, region: each, from: 30s, to: 40s, every_second: true}
  - {figure: out_of_budget_share, max: 0.01, region: each, from: 45s, to: 55s}
  - {figure: out_of_budget_share, max: 0.01, region: each, from: 60s, every_second: true}
  - {figure: frames.lost, max: 0}
