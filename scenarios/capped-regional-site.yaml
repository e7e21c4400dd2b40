# Only the regional site is capped. Its edge sites must get their video from other regions, and return afterwards.
seed: 1
warmup: 4s
duration: 40s
scale: {payload: 0.1}
read_back_share: 0.01
topology:
  regions: [{name: washington}, {name: dallas}, {name: frankfurt}, {name: sao-paulo, nodes: 2}]
  round_trips:
    - {from: washington, to: dallas, ms: 31}
    - {from: washington, to: frankfurt, ms: 91}
    - {from: dallas, to: frankfurt, ms: 123}
    - {from: washington, to: sao-paulo, ms: 118}
    - {from: dallas, to: sao-paulo, ms: 146}
    - {from: frankfurt, to: sao-paulo, ms: 198}
  sites:
    - {name: rio, region: sao-paulo, round_trip_ms: 10}
    - {name: lima, region: sao-paulo, round_trip_ms: 20, nodes: 2}
channels:
  - {name: shows, count: 60, regions: [washington, dallas], frame_rate: 15}
viewers:
  - {name: push, count: 300, ramp: 4s, sites: [sao-paulo], popularity: {distribution: uniform}}
faults:
  - {at: 10s, for: 18s, kind: degrade, target: site/sao-paulo, audio_multiple: 1.5}
thresholds:
  - {figure: delay_ms.p99, max: 1499, from: 15s, every_second: true}
