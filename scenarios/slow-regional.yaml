# One regional node gets a third of the CPU time that it needs, from 20 s to 40 s.
# Its origins move to the other replicas, and its edges to other relays.
seed: 1
duration: 50s
channels:
  - {name: shows, count: 120, bitrate_variation: 0.2, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 540, ramp: 8s, session_length: 45s, popularity: &uniform {distribution: uniform}, network: &last-mile {round_trip: 40ms}}
  - {name: hls, protocol: hls, count: 60, ramp: 8s, session_length: 45s, popularity: *uniform, network: *last-mile}
faults:
  - {at: 20s, for: 20s, kind: cpu_limit, target: node/us-east-regional-0, cpu_share: 0.33}
thresholds:
  - {figure: delay_ms.p99, max: 1499, region: each, from: 25s, every_second: true}
  - {figure: frames.lost, max: 0}
