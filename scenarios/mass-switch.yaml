# Within one second, half of all viewers switch to a channel that nobody watches.
seed: 1
duration: 40s
topology_file: topologies/six-regions.yaml
read_back_share: 0.2
channels:
  - {name: shows, count: 99, bitrate_variation: 0.2, network: {round_trip: 30ms}}
  - {name: cold, count: 1, regions: [washington], network: {round_trip: 30ms}}
viewers:
  - name: push
    count: 2700
    ramp: 10s
    channels: [shows]
    network: {round_trip: 40ms}
    events: &switch
      - {at: 20s, over: 1s, share: 0.5, action: switch, channel: cold}
  - {name: hls, protocol: hls, count: 300, ramp: 10s, channels: [shows], network: {round_trip: 40ms}, events: *switch}
thresholds:
  - {figure: first_frame_ms.p99, max: 999, channels: cold}
  - {figure: hold_seconds, max: 0, channels: shows, from: 20s}
  - {figure: delay_ms.p99, max: 1499, channels: each, from: 20s}
