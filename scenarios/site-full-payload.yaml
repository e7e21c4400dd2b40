# One Sobel edge site at full payload with TLS: 37,500 viewers of 2,000 channels. It needs
# separate machines, of which those of the edges also run their viewers (docs/scale.md).
seed: 1
warmup: 10s
duration: 80s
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
    - {name: new-york, region: washington, nodes: 20, round_trip_ms: 8}
channels:
  - {name: shows, count: 2000, bitrate_variation: 0.2, send_interval: 50ms}
viewers:
  - {name: push, protocol: push-single, tls: true, count: 33750, ramp: 30s, session_length: 60s}
  - {name: hls, protocol: hls, tls: true, count: 3750, ramp: 30s, session_length: 60s}
thresholds:
  - {figure: frames.lost, max: 0}
  - {figure: delay_ms.p99, max: 1499, popularity: each, from: 30s}
