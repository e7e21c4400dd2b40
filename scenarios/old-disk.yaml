# Returns one regional site with an old disk and one with an empty disk. After the
# repair it destroys a third, which shares its channels with both, so the read-back
# depends on the repaired copies.
seed: 1
duration: 135s
topology_file: topologies/six-regions.yaml
channels:
  - {name: shows, count: 100, bitrate_variation: 0.2, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 2700, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
  - {name: hls, protocol: hls, count: 300, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
faults:
  - {at: 20s, for: 5s, kind: kill, target: site/dallas, disk: earlier, snapshot_at: 8s}
  - {at: 55s, for: 5s, kind: kill, target: site/frankfurt, disk: empty}
  - {at: 120s, kind: kill, target: site/washington, silent: true}
thresholds:
  - {figure: frames.lost, max: 0}
