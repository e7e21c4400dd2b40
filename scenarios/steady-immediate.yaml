# steady.yaml with channels that show each frame before it is saved.
seed: 1
duration: 60s
topology_file: topologies/six-regions.yaml
release: immediate
channels:
  - {name: shows, count: 100, bitrate_variation: 0.2, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 2700, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
  - {name: hls, protocol: hls, count: 300, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
thresholds:
  - {figure: delay_ms.p99, max: 1499, region: each, popularity: each}
  - {figure: frames.lost, max: 0}
  # LL-HLS carries whole parts, so the targets of streaming apply to push.
  - {figure: delay_ms.p50, max: 350, cohort: push}
  - {figure: delay_ms.p99, max: 430, cohort: push, region: each}
