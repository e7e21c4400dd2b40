# Four edge sites with the same audience and different enforced CPU limits, so one run gives a strategy's
# whole curve. Budgets and popularity are independent, the popular channels change every 25 s, and one region
# gains 150 ms. It needs 32 idle cores. tools/compare_placement.py runs each strategy and plots the results.
seed: 1
warmup: 12s
duration: 70s
scale: {payload: 0.04}
read_back_share: 0.002
topology:
  regions:
    - {name: washington, nodes: 5}
    - {name: dallas, nodes: 4}
    - {name: frankfurt, nodes: 2}
    - {name: tokyo, nodes: 3}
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
    - {name: cpu-600, region: washington, round_trip_ms: 60, cpu_cores: 0.6}
    - {name: cpu-750, region: washington, round_trip_ms: 60, cpu_cores: 0.75}
    - {name: cpu-1100, region: washington, round_trip_ms: 60, cpu_cores: 1.1}
channels:
  - {name: ms500, count: 120, ladder_kbps: [2500], budget: 500ms}
  - {name: ms550, count: 120, ladder_kbps: [2500], budget: 550ms}
  - {name: ms650, count: 120, ladder_kbps: [2500], budget: 650ms}
  - {name: ms1000, count: 120, ladder_kbps: [2500], budget: 1000ms}
  - {name: ms1500, count: 120, ladder_kbps: [2500], budget: 1500ms}
  # The long tail sends less often, so that 2,000 hosts fit the machine.
  - {name: tail, count: 1400, ladder_kbps: [2500], budget: 1500ms, frame_rate: 15, audio_sample_rate: 32000, send_interval: 200ms}
viewers:
  - {name: cpu-500, sites: [cpu-500], count: 750, ramp: 15s, session_length: 45s, single_site: true,
     channels: &main [ms500, ms550, ms650, ms1000, ms1500], popularity: &zipf {exponent: 1, shuffle: true, shift_every: 25s, shift_by: 7}}
  - {name: cpu-600, sites: [cpu-600], count: 750, ramp: 15s, session_length: 45s, single_site: true, channels: *main, popularity: *zipf}
  - {name: cpu-750, sites: [cpu-750], count: 750, ramp: 15s, session_length: 45s, single_site: true, channels: *main, popularity: *zipf}
  - {name: cpu-1100, sites: [cpu-1100], count: 750, ramp: 15s, session_length: 45s, single_site: true, channels: *main, popularity: *zipf}
  - {name: tail, count: 300, ramp: 15s, session_length: 45s, single_site: true, channels: [tail], popularity: {distribution: uniform}}
faults:
  - {at: 40s, kind: degrade, target: region/frankfurt, delay: 150ms}
thresholds:
  # The two smaller sites have hardly more CPU than whole parts take.
  - {figure: late_share, max: 0.06, cohort: cpu-750}
  - {figure: late_share, max: 0.06, cohort: cpu-1100}
  - {figure: delay_ms.p99, max: 1499, cohort: cpu-500}
  - {figure: delay_ms.p99, max: 1499, cohort: cpu-600}
  - {figure: delay_ms.p99, max: 1499, cohort: cpu-750}
  - {figure: delay_ms.p99, max: 1499, cohort: cpu-1100}
  - {figure: placement.max_moved_share, max: 0.02}
  - {figure: placement.reversals, max: 0}
  - {figure: frames.lost, max: 0}
