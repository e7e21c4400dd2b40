# The links of one regional site get slow, then lossy, then the region's links are
# capped down to twice the audio bitrate, and recover. Placement must not
# stampede or flap, audio must go on, and other regions must not notice.
seed: 1
warmup: 10s
scale: {payload: 0.04}
topology_file: topologies/one-busy-region.yaml
read_back_share: 0.02
channels:
  - {name: remote, count: 1800, regions: [dallas, frankfurt], frame_rate: 15}
  - {name: local, count: 200, regions: [washington], frame_rate: 15}
viewers:
  - {name: popular, count: 1000, ramp: 8s, sites: [washington]}
  - {name: tail, count: 3000, ramp: 8s, sites: [washington], popularity: {distribution: uniform}}
  - {name: hls, protocol: hls, count: 200, ramp: 8s, sites: [washington]}
  - {name: elsewhere, count: 400, ramp: 8s, sites: [dallas, frankfurt], channels: [remote]}
duration: 100s
faults:
  - {at: 20s, for: 15s, kind: degrade, target: site/washington, delay: 100ms}
  - {at: 35s, for: 15s, kind: degrade, target: site/washington, delay: 100ms, loss: 0.03}
  - {at: 50s, for: 15s, kind: degrade, target: region/washington, audio_multiple: 4}
  - {at: 65s, for: 15s, kind: degrade, target: region/washington, audio_multiple: 2}
thresholds:
  - {figure: placement.max_moved_share, max: 0.02}
  - {figure: placement.reversals, max: 0}
  - {figure: placement.max_move_traffic_share, max: 0.2}
  - {figure: healthy_gaps, max: 0}
  - {figure: frames.lost, max: 0}
  # These viewers' p99 must stay within 50 ms of its value before the first fault. Until 5 s after the last one,
  # their hosts cannot save in Washington, and the next replica adds 92 ms for Dallas and 32 ms for Frankfurt.
  - {figure: delay_ms.p99, max: 142, cohort: elsewhere, host_region: dallas, from: 20s, to: 85s, baseline: &before {from: 8s, to: 20s}}
  - {figure: delay_ms.p99, max: 82, cohort: elsewhere, host_region: frankfurt, from: 20s, to: 85s, baseline: *before}
  - {figure: delay_ms.p99, max: 50, cohort: elsewhere, from: 85s, baseline: *before}
  # A high baseline would forgive harm, so it must be within 50 ms of the longest path's 370 ms: the encoder (100), a frame (67),
  # Frankfurt's save (91), the backhaul (10) and the player's margin (100).
  - {figure: delay_ms.p99, max: 420, cohort: elsewhere, from: 8s, to: 20s}
