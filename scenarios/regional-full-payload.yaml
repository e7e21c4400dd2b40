# 2,000 channels at full payload, through the loss of a regional site and its repair. Each
# regional node saves about 200 channels, or 16 GB. It needs separate machines (docs/scale.md).
seed: 1
warmup: 10s
duration: 150s
probes_per_second: 20
read_back_share: 0.002
topology:
  regions:
    - {name: washington, nodes: 9}
    - {name: dallas, nodes: 10}
    - {name: frankfurt, nodes: 5}
    - {name: tokyo, nodes: 5}
    - {name: sao-paulo, nodes: 6}
    - {name: sydney, nodes: 4}
  round_trips:
    - {from: washington, to: dallas, ms: 31}
    - {from: washington, to: frankfurt, ms: 91}
    - {from: washington, to: tokyo, ms: 164}
    - {from: washington, to: sydney, ms: 214}
    - {from: washington, to: sao-paulo, ms: 118}
    - {from: dallas, to: frankfurt, ms: 123}
    - {from: dallas, to: tokyo, ms: 143}
    - {from: dallas, to: sydney, ms: 186}
    - {from: dallas, to: sao-paulo, ms: 146}
    - {from: frankfurt, to: tokyo, ms: 233}
    - {from: frankfurt, to: sydney, ms: 250}
    - {from: frankfurt, to: sao-paulo, ms: 198}
    - {from: tokyo, to: sydney, ms: 115}
    - {from: tokyo, to: sao-paulo, ms: 284}
    - {from: sydney, to: sao-paulo, ms: 328}
  sites:
    - {name: new-york, region: washington, round_trip_ms: 8}
    - {name: london, region: frankfurt, round_trip_ms: 8}
channels:
  - {name: shows, count: 2000, bitrate_variation: 0.2, send_interval: 50ms}
viewers:
  - {name: push, protocol: push-single, count: 540, ramp: 10s, session_length: 60s}
  - {name: hls, protocol: hls, count: 60, ramp: 10s, session_length: 60s}
faults:
  - {at: 15s, kind: kill, target: site/frankfurt, silent: true}
thresholds:
  - {figure: frames.lost, max: 0}
  - {figure: healthy_delay_ms.p99, max: 1499, region: each}
