# Sobel Market's regions, sites, channels and viewers for
# "livedge simulate --draw-faults --seed N" (docs/simulation.md). Video is reduced,
# so that a run fits in memory. Each node stands for several.
seed: 1
warmup: 4s
duration: 28s
topology_file: topologies/sobel.yaml
scale: {nodes: 0.1}
channels:
  - {name: shows, count: 2000, ladder_kbps: [96, 48, 24], audio_kbps: 32}
viewers:
  - {name: all, count: 1500000, ramp: 3s, session_length: 60s}
