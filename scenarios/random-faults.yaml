# Draws one fault after another from the seed. Run it with --seed 1 to --seed 20.
seed: 1
duration: 90s
topology_file: topologies/six-regions.yaml
read_back_share: 0.2
channels:
  - {name: shows, count: 100, bitrate_variation: 0.2, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 2700, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
  - {name: hls, protocol: hls, count: 300, ramp: 10s, session_length: 45s, network: {round_trip: 40ms}}
random_faults: {from: 12s, to: 82s, min_length: 1s, max_length: 8s, gap: 12s}
thresholds:
  - {figure: frames.lost, max: 0}
