# Restarts each of the 29 nodes gracefully, as an upgrade does. No viewer stalls.
seed: 1
duration: 160s
topology_file: topologies/six-regions.yaml
read_back_share: 0.2
channels:
  - {name: shows, count: 100, bitrate_variation: 0.2, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 2700, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
  - {name: hls, protocol: hls, count: 300, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
rolling_restart: {at: 12s, interval: 5s, downtime: 1s}
thresholds:
  - {figure: delay_ms.p99, max: 1499, region: each}
  - {figure: hold_seconds, max: 0}
  - {figure: frames.lost, max: 0}
