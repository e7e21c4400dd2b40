# One edge machine loses 60% of its time from 15 s to 45 s, in random stops. Its node brings a third of the channels
# into its site. The thresholds are for the cohorts on other machines. The cohort "any" also joins at the starved one.
seed: 1
duration: 60s
topology_file: topologies/several-nodes.yaml
scale: {payload: 0.1}
channels:
  - {name: shows, count: 90, bitrate_variation: 0.2}
viewers:
  - {name: push, count: 360, ramp: 6s, session_length: 45s, popularity: &uniform {distribution: uniform}, avoided_nodes: [chicago-edge-0]}
  - {name: hls, protocol: hls, count: 40, ramp: 6s, session_length: 45s, popularity: *uniform, avoided_nodes: [chicago-edge-0]}
  - {name: any, count: 300, ramp: 6s, session_length: 45s, popularity: *uniform, sites: [chicago]}
faults:
  - {at: 15s, for: 30s, kind: steal, target: node/chicago-edge-0, time_share: 0.6, stop_length: 80ms}
thresholds:
  - {figure: out_of_budget_seconds, max: 0, from: 20s, cohort: push}
  - {figure: out_of_budget_seconds, max: 0, from: 20s, cohort: hls}
  - {figure: gaps, max: 0, from: 20s, cohort: push}
  - {figure: gaps, max: 0, from: 20s, cohort: hls}
  - {figure: lost_audio_seconds, max: 0, cohort: push}
  - {figure: lost_audio_seconds, max: 0, cohort: hls}
  - {figure: refusals, max: 0}
  - {figure: frames.lost, max: 0}
