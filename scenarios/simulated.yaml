# Sobel Market's regions, sites and channels for "livedge simulate --draw-faults --seed N".
# Video and the audience are reduced, so that a run fits in memory. docs/reference/simulation.md
# has the scale factors for all viewers of fewer channels.
seed: 1
warmup: 4s
duration: 28s
topology_file: topologies/sobel.yaml
scale: {nodes: 0.1}
channels:
  - {name: shows, count: 2000, ladder_kbps: [48, 32, 16], audio_kbps: 32}
viewers:
  - {name: all, count: 30000, ramp: 3s, session_length: 60s}
