# Streaming with other frame rates, keyframe intervals and ladders than steady.yaml has.
seed: 1
duration: 40s
topology_file: topologies/six-regions.yaml
channels:
  - {name: fps-15, count: 12, frame_rate: 15, keyframe_interval: 2s, audio_sample_rate: 44100, network: &uplink {round_trip: 30ms}}
  - {name: fps-60, count: 12, frame_rate: 60, network: *uplink}
  - {name: keyframes-4s, count: 12, keyframe_interval: 4s, network: *uplink}
  - {name: one-rendition, count: 12, ladder_kbps: [2500], network: *uplink}
viewers:
  - {name: fps-15, channels: [fps-15], count: 300, ramp: 5s, session_length: 45s, popularity: &uniform {distribution: uniform}, network: &last-mile {round_trip: 40ms}}
  - {name: fps-60, channels: [fps-60], count: 300, ramp: 5s, session_length: 45s, popularity: *uniform, network: *last-mile}
  - {name: keyframes-4s, channels: [keyframes-4s], count: 300, ramp: 5s, session_length: 45s, popularity: *uniform, network: *last-mile}
  - {name: one-rendition, channels: [one-rendition], count: 300, ramp: 5s, session_length: 45s, popularity: *uniform, network: *last-mile}
thresholds:
  - {figure: delay_ms.p50, max: 450, cohort: each}
  - {figure: frames.lost, max: 0}
