# Five edge sites with the same audience and different enforced CPU limits, so one run gives a strategy's
# whole curve. Budgets and popularity are independent, the popular channels change every 30 s, and one region
# gains 150 ms. It needs 32 idle cores. tools/compare_placement.py runs each strategy and plots the results.
seed: 1
warmup: 15s
duration: 90s
scale: {payload: 0.04}
read_back_share: 0.002
topology:
  regions:
    - {name: washington, nodes: 2}
    - {name: dallas, nodes: 2}
    - {name: frankfurt, nodes: 2}
    - {name: tokyo, nodes: 2}
    - {name: sao-paulo, nodes: 2}
    - {name: sydney, nodes: 2}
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
  # A round trip stands for the backhaul and the last mile, which would cost the generator too much to emulate.
  sites:
    - {name: cpu-500, region: washington, round_trip_ms: 60, cpu_cores: 0.5}
    - {name: cpu-700, region: washington, round_trip_ms: 60, cpu_cores: 0.7}
    - {name: cpu-1000, region: washington, round_trip_ms: 60, cpu_cores: 1.0}
    - {name: cpu-1400, region: washington, round_trip_ms: 60, cpu_cores: 1.4}
    - {name: cpu-2000, region: washington, round_trip_ms: 60, cpu_cores: 2.0}
channels:
  - {name: budget-500, count: 400, ladder_kbps: [2500], budget: 500ms}
  - {name: budget-550, count: 400, ladder_kbps: [2500], budget: 550ms}
  - {name: budget-650, count: 400, ladder_kbps: [2500], budget: 650ms}
  - {name: budget-1000, count: 400, ladder_kbps: [2500], budget: 1000ms}
  - {name: budget-1500, count: 400, ladder_kbps: [2500], budget: 1500ms}
viewers:
  - {name: cpu-500, sites: [cpu-500], count: 1000, ramp: 15s, session_length: 45s, single_site: true, popularity: &popularity {exponent: 1, shuffle: true, shift_every: 30s, shift_by: 7}}
  - {name: cpu-700, sites: [cpu-700], count: 1000, ramp: 15s, session_length: 45s, single_site: true, popularity: *popularity}
  - {name: cpu-1000, sites: [cpu-1000], count: 1000, ramp: 15s, session_length: 45s, single_site: true, popularity: *popularity}
  - {name: cpu-1400, sites: [cpu-1400], count: 1000, ramp: 15s, session_length: 45s, single_site: true, popularity: *popularity}
  - {name: cpu-2000, sites: [cpu-2000], count: 1000, ramp: 15s, session_length: 45s, single_site: true, popularity: *popularity}
faults:
  - {at: 50s, kind: degrade, target: region/frankfurt, delay: 150ms}
thresholds:
  - {figure: placement.max_moved_share, max: 0.02}
  - {figure: placement.reversals, max: 0}
  - {figure: frames.lost, max: 0}
