# Cuts the power of one regional site and partitions another. After both have
# recovered, a third loses power for good, so the read-back depends on what the
# first had flushed and on what both have repaired.
seed: 1
duration: 75s
topology_file: topologies/six-regions.yaml
read_back_share: 0.2
channels:
  - {name: shows, count: 100, bitrate_variation: 0.2, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 2700, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
  - {name: hls, protocol: hls, count: 300, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
faults:
  - {at: 15s, for: 8s, kind: kill, target: site/dallas, silent: true, lose_unflushed: true}
  - {at: 38s, for: 8s, kind: partition, target: site/frankfurt}
  - {at: 63s, kind: kill, target: site/washington, silent: true, lose_unflushed: true}
thresholds:
  - {figure: frames.lost, max: 0}
