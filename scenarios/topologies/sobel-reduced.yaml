# Sobel Market's cluster for 256 machines of 8 cores: 6 regions and 40 edge sites, whose
# machines also run their viewers. Osaka, which sobel-reduced.yaml loses, has more
# machines for its audience, because those viewers then need the network, and the rest of
# its region has room for them. The round trips between regions are those of six-regions.yaml.
regions:
  - {name: washington, nodes: 5, controllers: 1}
  - {name: dallas, nodes: 5, controllers: 1}
  - {name: frankfurt, nodes: 4, controllers: 1}
  - {name: tokyo, nodes: 3, controllers: 1}
  - {name: sao-paulo, nodes: 3, controllers: 1}
  - {name: sydney, nodes: 3, controllers: 1}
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
  - {name: new-york, region: washington, nodes: 5, viewer_share: 5, round_trip_ms: 8}
  - {name: miami, region: washington, nodes: 6, viewer_share: 6, round_trip_ms: 28}
  - {name: boston, region: washington, nodes: 5, viewer_share: 5, round_trip_ms: 14}
  - {name: atlanta, region: washington, nodes: 6, viewer_share: 6, round_trip_ms: 18}
  - {name: toronto, region: washington, nodes: 5, viewer_share: 5, round_trip_ms: 20}
  - {name: montreal, region: washington, nodes: 6, viewer_share: 6, round_trip_ms: 24}
  - {name: charlotte, region: washington, nodes: 5, viewer_share: 5, round_trip_ms: 12}
  - {name: detroit, region: washington, nodes: 5, viewer_share: 5, round_trip_ms: 22}
  - {name: chicago, region: dallas, nodes: 5, viewer_share: 5, round_trip_ms: 8}
  - {name: los-angeles, region: dallas, nodes: 6, viewer_share: 6, round_trip_ms: 28}
  - {name: seattle, region: dallas, nodes: 5, viewer_share: 5, round_trip_ms: 14}
  - {name: denver, region: dallas, nodes: 6, viewer_share: 6, round_trip_ms: 18}
  - {name: san-jose, region: dallas, nodes: 5, viewer_share: 5, round_trip_ms: 20}
  - {name: houston, region: dallas, nodes: 5, viewer_share: 5, round_trip_ms: 24}
  - {name: mexico-city, region: dallas, nodes: 5, viewer_share: 5, round_trip_ms: 12}
  - {name: london, region: frankfurt, nodes: 6, viewer_share: 6, round_trip_ms: 8}
  - {name: madrid, region: frankfurt, nodes: 5, viewer_share: 5, round_trip_ms: 28}
  - {name: paris, region: frankfurt, nodes: 6, viewer_share: 6, round_trip_ms: 14}
  - {name: amsterdam, region: frankfurt, nodes: 5, viewer_share: 5, round_trip_ms: 18}
  - {name: milan, region: frankfurt, nodes: 6, viewer_share: 6, round_trip_ms: 20}
  - {name: warsaw, region: frankfurt, nodes: 5, viewer_share: 5, round_trip_ms: 24}
  - {name: stockholm, region: frankfurt, nodes: 5, viewer_share: 5, round_trip_ms: 12}
  - {name: vienna, region: frankfurt, nodes: 5, viewer_share: 5, round_trip_ms: 22}
  - {name: osaka, region: tokyo, nodes: 8, viewer_share: 5, round_trip_ms: 8}
  - {name: seoul, region: tokyo, nodes: 6, viewer_share: 5, round_trip_ms: 28}
  - {name: sapporo, region: tokyo, nodes: 6, viewer_share: 5, round_trip_ms: 14}
  - {name: fukuoka, region: tokyo, nodes: 6, viewer_share: 5, round_trip_ms: 18}
  - {name: taipei, region: tokyo, nodes: 6, viewer_share: 5, round_trip_ms: 20}
  - {name: nagoya, region: tokyo, nodes: 6, viewer_share: 5, round_trip_ms: 24}
  - {name: busan, region: tokyo, nodes: 6, viewer_share: 5, round_trip_ms: 12}
  - {name: rio, region: sao-paulo, nodes: 6, viewer_share: 6, round_trip_ms: 8}
  - {name: buenos-aires, region: sao-paulo, nodes: 5, viewer_share: 5, round_trip_ms: 28}
  - {name: brasilia, region: sao-paulo, nodes: 6, viewer_share: 6, round_trip_ms: 14}
  - {name: porto-alegre, region: sao-paulo, nodes: 5, viewer_share: 5, round_trip_ms: 18}
  - {name: montevideo, region: sao-paulo, nodes: 5, viewer_share: 5, round_trip_ms: 20}
  - {name: melbourne, region: sydney, nodes: 5, viewer_share: 5, round_trip_ms: 8}
  - {name: auckland, region: sydney, nodes: 6, viewer_share: 6, round_trip_ms: 28}
  - {name: brisbane, region: sydney, nodes: 5, viewer_share: 5, round_trip_ms: 14}
  - {name: adelaide, region: sydney, nodes: 6, viewer_share: 6, round_trip_ms: 18}
  - {name: canberra, region: sydney, nodes: 5, viewer_share: 5, round_trip_ms: 20}
