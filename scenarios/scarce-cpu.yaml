# An edge site whose CPU cannot stream every channel. The less popular channels have budgets
# that only single frames meet, and must keep them once the controller has placed the others.
# Run it with --strategy all-edge, all-regional and most-popular-first to compare. It fits two cores.
seed: 1
duration: 70s
scale: {payload: 0.04}
read_back_share: 0.02
topology:
  regions: [{name: washington}, {name: dallas}, {name: frankfurt}]
  round_trips:
    - {from: washington, to: dallas, ms: 31}
    - {from: washington, to: frankfurt, ms: 91}
    - {from: dallas, to: frankfurt, ms: 123}
  sites:
    - {name: boston, region: washington, round_trip_ms: 15, cpu_cores: 0.28}
channels:
  - {name: talks, count: 4, regions: [washington], ladder_kbps: [2500]}
  - {name: auctions, count: 4, regions: [washington], ladder_kbps: [2500], budget: 450ms}
viewers:
  - {name: listeners, count: 320, ramp: 15s, channels: [talks], popularity: {distribution: uniform}, network: {round_trip: 40ms}}
  - {name: bidders, count: 100, ramp: 15s, channels: [auctions], popularity: {distribution: uniform}, network: {round_trip: 40ms}}
thresholds:
  - {figure: delay_ms.p99, max: 450, cohort: bidders, from: 50s}
  - {figure: delay_ms.p99, max: 1499, cohort: listeners, from: 50s}
  - {figure: placement.reversals, max: 0}
  - {figure: frames.lost, max: 0}
