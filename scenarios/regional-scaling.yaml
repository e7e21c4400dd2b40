# Washington's one regional node is the origin and the relay of every channel, with the load of regional-channels.yaml.
# tools/find_channel_limit.py --pin gives it cores of its own, and finds the most streamed channels that fit (docs/performance.md).
seed: 1
warmup: 6s
duration: 12s
scale: {payload: 0.04}
read_back_share: 0.002
topology:
  regions: [{name: washington}, {name: dallas}, {name: frankfurt}]
  round_trips:
    - {from: washington, to: dallas, ms: 31}
    - {from: washington, to: frankfurt, ms: 91}
    - {from: dallas, to: frankfurt, ms: 123}
  sites:
    - {name: boston, region: washington, round_trip_ms: 15, nodes: 2}
channels:
  - {name: shows, count: 1000, regions: [washington], frame_rate: 15, drain_timeout: 2s}
viewers:
  - {name: popular, count: 500, ramp: 4s}
  - {name: tail, count: 1500, ramp: 4s, popularity: {distribution: uniform}}
thresholds:
  - {figure: out_of_budget_share, max: 0.01}
  - {figure: frames.lost, max: 0}
  # Whole parts take over 500 ms. The tool also requires that the node gives up no channel's chunks.
  - {figure: delay_ms.p50, max: 490, cohort: tail, from: 7s}
  # A node that passes its origins to another does not carry them.
  - {figure: origin_starts.total, max: 0}
