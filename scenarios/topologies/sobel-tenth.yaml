# sobel-reduced.yaml for a tenth of the viewers, with as many on each edge machine. New York
# has a site's full size. As there, Osaka has twice the machines for its audience, and
# the rest of its region has seven times that audience.
regions:
  - {name: washington, nodes: 4, controllers: 1}
  - {name: dallas, nodes: 4, controllers: 1}
  - {name: frankfurt, nodes: 3, controllers: 1}
  - {name: tokyo, nodes: 3, controllers: 1}
  - {name: sao-paulo, nodes: 2, controllers: 1}
  - {name: sydney, nodes: 2, controllers: 1}
round_trips:
  - {from: washington, to: dallas, ms: 31}
  - {from: washington, to: frankfurt, ms: 91}
  - {from: washington, to: tokyo, ms: 164}
  - {from: washington, to: sydney, ms: 214}
  - {from: washington, to: sao-paulo, ms: 118}
  - {from: dallas, to: frankfurt, ms: 123}
  - {from: dallas, to: tokyo, ms: 143}
  - {from: dallas, to: sydney, ms: 186}
  - {from: dallas, to: sao-paulo, ms: 146}
  - {from: frankfurt, to: tokyo, ms: 233}
  - {from: frankfurt, to: sydney, ms: 250}
  - {from: frankfurt, to: sao-paulo, ms: 198}
  - {from: tokyo, to: sydney, ms: 115}
  - {from: tokyo, to: sao-paulo, ms: 284}
  - {from: sydney, to: sao-paulo, ms: 328}
sites:
  - {name: new-york, region: washington, nodes: 6, viewer_share: 6, round_trip_ms: 8}
  - {name: london, region: frankfurt, nodes: 4, viewer_share: 4, round_trip_ms: 8}
  - {name: osaka, region: tokyo, nodes: 2, viewer_share: 1, round_trip_ms: 8}
  - {name: seoul, region: tokyo, nodes: 4, viewer_share: 4, round_trip_ms: 28}
  - {name: sapporo, region: tokyo, nodes: 3, viewer_share: 3, round_trip_ms: 14}
  - {name: rio, region: sao-paulo, nodes: 4, viewer_share: 4, round_trip_ms: 8}
