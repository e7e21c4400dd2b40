# A million viewers of 2,000 channels at reduced payload, half of whom move to
# one cold channel. It needs about 230 machines of 8 cores (docs/scale.md).
seed: 1
warmup: 14s
duration: 80s
topology_file: topologies/sobel-259.yaml
scale: {payload: 0.02}
probes_per_second: 20
read_back_share: 0.002
channels:
  - {name: shows, count: 1999, bitrate_variation: 0.2, send_interval: 50ms}
  - {name: flash, count: 1, regions: [washington], send_interval: 50ms}
viewers:
  - name: push
    protocol: push-single
    count: 900000
    ramp: 40s
    session_length: 40s
    channels: [shows]
    popularity: &popularity {distribution: zipf, exponent: 1, shift_every: 60s}
    events: &events
      - {at: 55s, over: 10s, share: 0.5, action: switch, channel: flash}
  - {name: hls, protocol: hls, count: 100000, ramp: 40s, session_length: 40s, channels: [shows], popularity: *popularity, events: *events}
thresholds:
  - {figure: healthy_delay_ms.p99, max: 1499, region: each, popularity: each}
  - {figure: placement.max_moved_share, max: 0.02}
  - {figure: placement.reversals, max: 0}
  - {figure: placement.move_traffic_share, max: 0.2, region: each}
