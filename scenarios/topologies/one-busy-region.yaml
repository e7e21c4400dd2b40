# Three of the regions in six-regions.yaml.
# Washington has most of the viewers; the others show whether its trouble spreads.
regions:
  - {name: washington, nodes: 2}
  - {name: dallas, nodes: 2}
  - {name: frankfurt, nodes: 2}
round_trips:
  - {from: washington, to: dallas, ms: 31}
  - {from: washington, to: frankfurt, ms: 91}
  - {from: dallas, to: frankfurt, ms: 123}
sites:
  - {name: boston, region: washington, round_trip_ms: 15}
  - {name: atlanta, region: washington, round_trip_ms: 25}
  - {name: denver, region: dallas, round_trip_ms: 20}
  - {name: milan, region: frankfurt, round_trip_ms: 20}
