# Cuts an edge site off from every other site while its viewers still reach it.
# Those who can move to another site keep playing. The others get the degraded
# signal, nothing older than 6 s, and their video back after the recovery.
seed: 1
duration: 55s
topology_file: topologies/six-regions.yaml
read_back_share: 0.2
probes_per_second: 20
channels:
  - {name: shows, count: 100, bitrate_variation: 0.2, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 2700, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
  - {name: hls, protocol: hls, count: 300, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
  - {name: confined, count: 50, ramp: 10s, sites: [madrid], single_site: true, network: {round_trip: 40ms}}
  - {name: confined-hls, protocol: hls, count: 20, ramp: 10s, sites: [madrid], single_site: true, network: {round_trip: 40ms}}
faults:
  - {at: 20s, for: 15s, kind: partition, target: site/madrid}
thresholds:
  - {figure: degraded_signals, min: 1, cohort: confined, from: 20s, to: 40s}
  - {figure: delay_ms.p99, max: 1499, region: each, from: 40s}
  - {figure: bitrate_share, min: 0.8}
  - {figure: switches_per_minute.p95, max: 4}
