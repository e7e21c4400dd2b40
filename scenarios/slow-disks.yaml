# Every regional node's disk writes half of what the hosts send. Viewers keep
# video at a lower rendition, and the rest is saved after the fault.
seed: 1
duration: 55s
channels:
  - {name: shows, count: 18, bitrate_variation: 0.2, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 180, ramp: 5s, session_length: 45s, popularity: &uniform {distribution: uniform}, network: &last-mile {round_trip: 40ms}}
  - {name: hls, protocol: hls, count: 36, ramp: 5s, session_length: 45s, popularity: *uniform, network: *last-mile}
faults:
  - {at: 10s, for: 25s, kind: slow_disk, target: role/regional, write_share: 0.5}
thresholds:
  - {figure: delay_ms.p99, max: 1499, region: each, from: 15s, every_second: true}
  - {figure: bitrate_share, min: 0.8, from: 15s, to: 35s}
  - {figure: frames.lost, max: 0}
