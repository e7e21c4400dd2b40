# The load of steady.yaml on edges at 80% of their capacity or more: with
# --scale-viewers 1.25 they refuse joins. That depends on the processor, so
# docs/performance.md says how to find cpu_cores for another one.
seed: 1
duration: 60s
topology_file: topologies/six-regions-limited.yaml
channels:
  - {name: shows, count: 100, bitrate_variation: 0.2, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 2700, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
  - {name: hls, protocol: hls, count: 300, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
thresholds:
  - {figure: delay_ms.p99, max: 1000, region: each}
  - {figure: delay_ms.p99, max: 800, region: each, same_region: true}
  - {figure: frames.lost, max: 0}
