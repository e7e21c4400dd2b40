# Three regions with two regional nodes each. One edge site has three nodes.
regions:
  - {name: washington, nodes: 2}
  - {name: dallas, nodes: 2}
  - {name: frankfurt, nodes: 2}
round_trips:
  - {from: washington, to: dallas, ms: 31}
  - {from: washington, to: frankfurt, ms: 91}
  - {from: dallas, to: frankfurt, ms: 123}
sites:
  - {name: chicago, region: dallas, nodes: 3, round_trip_ms: 22, viewer_share: 3}
  - {name: boston, region: washington, round_trip_ms: 15}
  - {name: london, region: frankfurt, round_trip_ms: 14}
