# One regional machine loses 60% of its time from 15 s to 45 s, in random stops. Its node is the origin
# of some channels, the nearest follower of others, and their relay in its region.
seed: 1
duration: 60s
topology_file: topologies/several-nodes.yaml
scale: {payload: 0.1}
channels:
  - {name: shows, count: 90, bitrate_variation: 0.2}
viewers:
  - {name: push, count: 450, ramp: 6s, session_length: 45s, popularity: &uniform {distribution: uniform}}
  - {name: hls, protocol: hls, count: 50, ramp: 6s, session_length: 45s, popularity: *uniform}
faults:
  - {at: 15s, for: 30s, kind: steal, target: node/dallas-regional-0, time_share: 0.6, stop_length: 150ms}
thresholds:
  - {figure: out_of_budget_seconds, max: 0, from: 20s}
  - {figure: gaps, max: 0, from: 20s}
  - {figure: lost_audio_seconds, max: 0}
  - {figure: frames.lost, max: 0}
  - {figure: origin_starts.max_per_channel, max: 1}
