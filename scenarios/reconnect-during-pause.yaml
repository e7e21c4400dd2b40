# Viewers request their tracks again while the regional tier is paused. Part indexes do not advance meanwhile, and video returns with the audio.
seed: 1
duration: 50s
topology:
  regions: [{name: washington}, {name: dallas}, {name: frankfurt}]
  round_trips:
    - {from: washington, to: dallas, ms: 31}
    - {from: washington, to: frankfurt, ms: 91}
    - {from: dallas, to: frankfurt, ms: 123}
  sites:
    - {name: new-york, region: washington, round_trip_ms: 8}
    - {name: london, region: frankfurt, round_trip_ms: 14}
channels:
  - {name: shows, count: 3, network: {round_trip: 30ms}}
viewers:
  - {name: push, count: 12, ramp: 2s, popularity: {distribution: uniform}, events: [{at: 26s, over: 2s, share: 1, action: reconnect}]}
faults: [{at: 5s, for: 25s, kind: pause, target: role/regional}]
thresholds:
  - {figure: frames.lost, max: 0}
  - {figure: out_of_budget_share, max: 0.01, from: 37s}
