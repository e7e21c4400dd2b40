# six-regions.yaml with 1.9 transcoding cores in all: a quarter of the 7.6 that
# the channels of transcoding.yaml would take.
regions:
  - {name: washington, transcode_cores: 0.38}
  - {name: dallas, transcode_cores: 0.38}
  - {name: frankfurt, transcode_cores: 0.38}
  - {name: tokyo, transcode_cores: 0.38}
  - {name: sao-paulo, transcode_cores: 0.38}
  - {name: sydney, transcode_cores: 0}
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
  - {name: new-york, region: washington, round_trip_ms: 8}
  - {name: miami, region: washington, round_trip_ms: 28}
  - {name: chicago, region: dallas, round_trip_ms: 22}
  - {name: los-angeles, region: dallas, round_trip_ms: 34}
  - {name: london, region: frankfurt, round_trip_ms: 14}
  - {name: madrid, region: frankfurt, round_trip_ms: 30}
  - {name: osaka, region: tokyo, round_trip_ms: 9}
  - {name: seoul, region: tokyo, round_trip_ms: 32}
  - {name: rio, region: sao-paulo, round_trip_ms: 8}
  - {name: buenos-aires, region: sao-paulo, round_trip_ms: 30}
  - {name: melbourne, region: sydney, round_trip_ms: 13}
  - {name: auckland, region: sydney, round_trip_ms: 26}
