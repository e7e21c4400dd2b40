# One edge node gets a third of the CPU time that it needs, from 20 s to 40 s.
# Its viewers move to the site's other nodes, and its joins follow them.
# cpu_cores also sets the number of threads, as Go does under a container's CPU limit.
seed: 1
duration: 50s
topology:
  regions: [{name: washington}, {name: dallas}, {name: frankfurt}]
  round_trips:
    - {from: washington, to: dallas, ms: 31}
    - {from: washington, to: frankfurt, ms: 91}
    - {from: dallas, to: frankfurt, ms: 123}
  sites:
    - {name: boston, region: washington, nodes: 3, round_trip_ms: 15, viewer_share: 3, cpu_cores: 2}
    - {name: london, region: frankfurt, round_trip_ms: 14, viewer_share: 1, cpu_cores: 2}
channels:
  - {name: shows, count: 20, bitrate_variation: 0.2}
viewers:
  - {name: push, tls: true, count: 1440, ramp: 10s, session_length: 45s}
  - {name: hls, protocol: hls, tls: true, count: 160, ramp: 10s, session_length: 45s}
faults:
  - {at: 20s, for: 20s, kind: cpu_limit, target: node/boston-edge-0, cpu_share: 0.33}
thresholds:
  - {figure: delay_ms.p99, max: 1499, region: washington, from: 25s, every_second: true}
  - {figure: delay_ms.p99, max: 1499, region: frankfurt, every_second: true}
  - {figure: refusals, max: 0}
  - {figure: frames.lost, max: 0}
