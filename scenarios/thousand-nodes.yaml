# Sobel Market's 999 node processes and 2,000 channels on one machine, at reduced
# payload and with few viewers. It needs about 32 cores and 50 GB. With
# --scale-nodes it shows how a cluster's overheads grow (docs/scale.md).
seed: 1
warmup: 30s
duration: 30s
topology_file: topologies/sobel.yaml
scale: {payload: 0.02}
read_back_share: 0.002
channels:
  - {name: shows, count: 2000, bitrate_variation: 0.2, frame_rate: 15, send_interval: 200ms}
viewers:
  - {name: push, protocol: push-single, count: 108, ramp: 10s}
  - {name: hls, protocol: hls, count: 12, ramp: 10s}
thresholds:
  - {figure: delay_ms.p99, max: 1499, region: each}
  - {figure: frames.lost, max: 0}
