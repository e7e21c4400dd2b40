# Pins every channel to each cut in turn, at sites whose backhaul is healthy,
# slow, lossy or capped, with tail and with hot channels. It has no thresholds:
# journal/placement-cuts.md compares the cuts by its figures.
seed: 1
duration: 110s
read_back_share: 0.02
topology:
  regions: [{name: washington}, {name: dallas}, {name: frankfurt}]
  round_trips:
    - {from: washington, to: dallas, ms: 31}
    - {from: washington, to: frankfurt, ms: 91}
    - {from: dallas, to: frankfurt, ms: 123}
  sites:
    - {name: tail-healthy, region: washington, round_trip_ms: 20}
    - {name: tail-slow, region: washington, round_trip_ms: 220}
    - {name: tail-lossy, region: washington, round_trip_ms: 60}
    - {name: tail-capped, region: washington, round_trip_ms: 20, backhaul_mbps: 70}
    - {name: hot-healthy, region: washington, round_trip_ms: 20}
    - {name: hot-slow, region: washington, round_trip_ms: 220}
    - {name: hot-lossy, region: washington, round_trip_ms: 60}
    - {name: hot-capped, region: washington, round_trip_ms: 20, backhaul_mbps: 18}
channels:
  - {name: tail, count: 30, regions: [frankfurt]}
  - {name: hot, count: 3, regions: [frankfurt]}
viewers:
  - {name: tail-healthy-push, protocol: push, count: 24, ramp: 4s, channels: [tail], sites: [tail-healthy], popularity: {distribution: uniform},
     network: {round_trip: 40ms, kbps: 6000, min_kbps: 900}}
  - {name: tail-healthy-hls, protocol: hls, count: 8, ramp: 4s, channels: [tail], sites: [tail-healthy], popularity: {distribution: uniform},
     network: {round_trip: 40ms, kbps: 6000, min_kbps: 900}}
  - {name: tail-slow-push, protocol: push, count: 24, ramp: 4s, channels: [tail], sites: [tail-slow], popularity: {distribution: uniform},
     network: {round_trip: 40ms, kbps: 6000, min_kbps: 900}}
  - {name: tail-slow-hls, protocol: hls, count: 8, ramp: 4s, channels: [tail], sites: [tail-slow], popularity: {distribution: uniform},
     network: {round_trip: 40ms, kbps: 6000, min_kbps: 900}}
  - {name: tail-lossy-push, protocol: push, count: 24, ramp: 4s, channels: [tail], sites: [tail-lossy], popularity: {distribution: uniform},
     network: {round_trip: 40ms, kbps: 6000, min_kbps: 900}}
  - {name: tail-lossy-hls, protocol: hls, count: 8, ramp: 4s, channels: [tail], sites: [tail-lossy], popularity: {distribution: uniform},
     network: {round_trip: 40ms, kbps: 6000, min_kbps: 900}}
  - {name: tail-capped-push, protocol: push, count: 24, ramp: 4s, channels: [tail], sites: [tail-capped], popularity: {distribution: uniform},
     network: {round_trip: 40ms, kbps: 6000, min_kbps: 900}}
  - {name: tail-capped-hls, protocol: hls, count: 8, ramp: 4s, channels: [tail], sites: [tail-capped], popularity: {distribution: uniform},
     network: {round_trip: 40ms, kbps: 6000, min_kbps: 900}}
  - {name: hot-healthy-push, protocol: push, count: 45, ramp: 4s, channels: [hot], sites: [hot-healthy], popularity: {distribution: uniform},
     network: {round_trip: 40ms, kbps: 6000, min_kbps: 900}}
  - {name: hot-healthy-hls, protocol: hls, count: 15, ramp: 4s, channels: [hot], sites: [hot-healthy], popularity: {distribution: uniform},
     network: {round_trip: 40ms, kbps: 6000, min_kbps: 900}}
  - {name: hot-slow-push, protocol: push, count: 45, ramp: 4s, channels: [hot], sites: [hot-slow], popularity: {distribution: uniform},
     network: {round_trip: 40ms, kbps: 6000, min_kbps: 900}}
  - {name: hot-slow-hls, protocol: hls, count: 15, ramp: 4s, channels: [hot], sites: [hot-slow], popularity: {distribution: uniform},
     network: {round_trip: 40ms, kbps: 6000, min_kbps: 900}}
  - {name: hot-lossy-push, protocol: push, count: 45, ramp: 4s, channels: [hot], sites: [hot-lossy], popularity: {distribution: uniform},
     network: {round_trip: 40ms, kbps: 6000, min_kbps: 900}}
  - {name: hot-lossy-hls, protocol: hls, count: 15, ramp: 4s, channels: [hot], sites: [hot-lossy], popularity: {distribution: uniform},
     network: {round_trip: 40ms, kbps: 6000, min_kbps: 900}}
  - {name: hot-capped-push, protocol: push, count: 45, ramp: 4s, channels: [hot], sites: [hot-capped], popularity: {distribution: uniform},
     network: {round_trip: 40ms, kbps: 6000, min_kbps: 900}}
  - {name: hot-capped-hls, protocol: hls, count: 15, ramp: 4s, channels: [hot], sites: [hot-capped], popularity: {distribution: uniform},
     network: {round_trip: 40ms, kbps: 6000, min_kbps: 900}}
faults:
  - {at: 0s, kind: degrade, target: site/tail-lossy, loss: 0.03}
  - {at: 0s, kind: degrade, target: site/hot-lossy, loss: 0.03}
moves:
  - {at: 10s, cut: 2}
  - {at: 30s, cut: 0}
  - {at: 50s, cut: 3}
  - {at: 70s, cut: 1}
  - {at: 90s, cut: 4}
