# sobel.yaml with the same viewers, channels and events, reduced to fit 256 machines
# of 8 cores (docs/scale.md). Audio is at half its rate, and the lowest rendition is
# just above it, so that a cap of twice the audio leaves no room for video.
#
#   0 s   viewers arrive, and switch channels 25,000 times a second
#  58 s   one channel goes from no viewers to 500,000
#  85 s   one region's links carry audio alone, for 20 s
# 117 s   a regional site and an edge site are lost, during 50,000 joins a second
# 137 s   the lost replicas are replaced and repaired
seed: 1
warmup: 12s
duration: 300s
topology_file: topologies/sobel-reduced.yaml
scale: {payload: 0.01, audio: 0.5}
probes_per_second: 20
read_back_share: 0.002
channels:
  - {name: shows, count: 1999, ladder_kbps: &ladder [4000, 3600, 3300], bitrate_variation: 0.2, send_interval: 50ms}
  - {name: flash, count: 1, ladder_kbps: *ladder, regions: [washington], send_interval: 50ms}
viewers:
  - name: push
    protocol: push-single
    count: 1318160
    sites: [washington, dallas, frankfurt, sao-paulo, sydney, seoul, sapporo, fukuoka, taipei, nagoya, busan]
    ramp: 50s
    session_length: 60s
    channels: [shows]
    popularity: &popularity {distribution: zipf, exponent: 1, shift_every: 60s}
    events: &events
      - {at: 58s, over: 10s, for: 14s, share: 0.3334, action: switch, channel: flash}
      - {at: 117s, over: 10s, share: 0.19, action: switch}
  # These viewers leave their machine when Osaka is lost, and its network cannot carry a packet for each frame.
  - {name: osaka, protocol: push-single, whole_parts: true, count: 31840, sites: [osaka], ramp: 50s, session_length: 60s, channels: [shows], popularity: *popularity, events: *events}
  - {name: hls, protocol: hls, count: 150000, ramp: 50s, session_length: 60s, channels: [shows], popularity: *popularity, events: *events}
faults:
  - {at: 85s, for: 20s, kind: degrade, target: region/sao-paulo, audio_multiple: 2}
  - {at: 117s, kind: kill, target: site/frankfurt, silent: true}
  - {at: 117s, kind: kill, target: site/osaka, silent: true}
thresholds:
  - {figure: healthy_delay_ms.p99, max: 1499, region: each, popularity: each}
  - {figure: frames.lost, max: 0}
  - {figure: placement.max_moved_share, max: 0.02}
  - {figure: placement.reversals, max: 0}
  - {figure: placement.move_traffic_share, max: 0.2, region: each}
