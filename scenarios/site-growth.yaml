# Sites of 2, 4 and 8 nodes, each in its own region, get viewers at full payload until they are full.
# It needs separate machines of 8 cores, and ends with violations by design (docs/scale.md).
seed: 1
warmup: 8s
duration: 100s
read_back_share: 0.002
topology:
  regions: [{name: washington, nodes: 3}, {name: dallas, nodes: 2}, {name: frankfurt, nodes: 2}]
  round_trips: [{from: washington, to: dallas, ms: 31}, {from: washington, to: frankfurt, ms: 91}, {from: dallas, to: frankfurt, ms: 123}]
  sites:
    - {name: boston, region: washington, nodes: 8, viewer_share: 8}
    - {name: denver, region: dallas, nodes: 4, viewer_share: 4}
    - {name: milan, region: frankfurt, nodes: 2, viewer_share: 2}
channels:
  - {name: shows, count: 250, bitrate_variation: 0.2, send_interval: 50ms}
viewers:
  - {name: push, protocol: push-single, tls: true, single_site: true, count: 88200, ramp: 100s, session_length: 60s}
  - {name: hls, protocol: hls, tls: true, single_site: true, count: 9800, ramp: 100s, session_length: 60s}
