# No fault. Viewers change channel every 4 s on average, mostly to a channel that their edge does not have yet.
seed: 1
duration: 45s
read_back_share: 0.05
topology:
  regions: [{name: washington}, {name: frankfurt}, {name: tokyo}, {name: sydney}]
  round_trips:
    - {from: washington, to: frankfurt, ms: 91}
    - {from: washington, to: tokyo, ms: 164}
    - {from: washington, to: sydney, ms: 214}
    - {from: frankfurt, to: tokyo, ms: 233}
    - {from: frankfurt, to: sydney, ms: 250}
    - {from: tokyo, to: sydney, ms: 115}
  sites:
    - {name: miami, region: washington, round_trip_ms: 28}
    - {name: madrid, region: frankfurt, round_trip_ms: 30}
    - {name: auckland, region: sydney, round_trip_ms: 26}
channels:
  - {name: short-keyframes, count: 20, bitrate_variation: 0.2, network: {round_trip: 30ms}}
  - {name: long-keyframes, count: 20, keyframe_interval: 2s, bitrate_variation: 0.2, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 135, ramp: 4s, session_length: 4s, network: &last-mile {round_trip: 40ms}}
  - {name: hls, protocol: hls, count: 15, ramp: 4s, session_length: 4s, network: *last-mile}
thresholds:
  - {figure: delay_ms.p99, max: 1499, region: each}
  - {figure: delay_ms.p99, max: 1499, cohort: each}
  - {figure: first_frame_ms.p99, max: 2000}
  - {figure: frames.lost, max: 0}
