# Destroys, silently and for good, the regional site that holds the registry's
# leader, a sixth of the origins and an active controller, and later an edge site.
seed: 1
duration: 65s
topology_file: topologies/six-regions.yaml
channels:
  - {name: near, count: 50, regions: [washington, dallas, frankfurt], bitrate_variation: 0.2, network: {round_trip: 30ms}}
  - {name: far, count: 50, regions: [tokyo, sao-paulo, sydney], bitrate_variation: 0.2, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 2700, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
  - {name: hls, protocol: hls, count: 300, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
faults:
  - {at: 20s, kind: kill, target: leader/site, silent: true}
  - {at: 45s, kind: kill, target: site/london, silent: true}
thresholds:
  - {figure: frames.lost, max: 0}
  - {figure: audio_gap_ms.max, max: 1999}
  # The nearest replica of these hosts is within 100 ms.
  - {figure: audio_gap_ms.max, max: 1000, channels: near}
  - {figure: delay_ms.p99, max: 1499, region: each, from: 25s, to: 45s}
  - {figure: delay_ms.p99, max: 1499, region: each, from: 50s}
