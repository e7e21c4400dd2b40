# six-regions.yaml with a CPU limit on each edge.
regions:
  - name: washington
  - name: dallas
  - name: frankfurt
  - name: tokyo
  - name: sao-paulo
  - name: sydney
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
  - {name: new-york, region: washington, round_trip_ms: 8, cpu_cores: 0.26}
  - {name: miami, region: washington, round_trip_ms: 28, cpu_cores: 0.26}
  - {name: chicago, region: dallas, round_trip_ms: 22, cpu_cores: 0.26}
  - {name: los-angeles, region: dallas, round_trip_ms: 34, cpu_cores: 0.26}
  - {name: london, region: frankfurt, round_trip_ms: 14, cpu_cores: 0.26}
  - {name: madrid, region: frankfurt, round_trip_ms: 30, cpu_cores: 0.26}
  - {name: osaka, region: tokyo, round_trip_ms: 9, cpu_cores: 0.26}
  - {name: seoul, region: tokyo, round_trip_ms: 32, cpu_cores: 0.26}
  - {name: rio, region: sao-paulo, round_trip_ms: 8, cpu_cores: 0.26}
  - {name: buenos-aires, region: sao-paulo, round_trip_ms: 30, cpu_cores: 0.26}
  - {name: melbourne, region: sydney, round_trip_ms: 13, cpu_cores: 0.26}
  - {name: auckland, region: sydney, round_trip_ms: 26, cpu_cores: 0.26}
