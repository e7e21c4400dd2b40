# Sobel Market's full load: 2,000 channels and 1.5 million viewers on 999 nodes.
# It needs many machines, or the --scale flags (docs/reference/scenarios.md).
#
#   0 s   viewers arrive, and then switch channels 25,000 times a second
#  75 s   one channel goes from no viewers to 500,000
# 115 s   one region's links carry audio alone, for 20 s
# 165 s   a regional site and an edge site are lost, during 50,000 joins a second
seed: 1
warmup: 20s
duration: 200s
topology_file: topologies/sobel.yaml
probes_per_second: 200
read_back_share: 0.02
channels:
  - {name: shows, count: 1999, bitrate_variation: 0.2}
  - {name: flash, count: 1, regions: [washington]}
viewers:
  - name: push
    count: 1350000
    ramp: 60s
    session_length: 60s
    channels: [shows]
    popularity: &popularity {distribution: zipf, exponent: 1, shift_every: 60s}
    events: &events
      - {at: 75s, over: 10s, for: 25s, share: 0.3334, action: switch, channel: flash}
      - {at: 165s, over: 10s, share: 0.19, action: switch}
  - {name: hls, protocol: hls, count: 150000, ramp: 60s, session_length: 60s, channels: [shows], popularity: *popularity, events: *events}
faults:
  - {at: 115s, for: 20s, kind: degrade, target: region/sao-paulo, audio_multiple: 2}
  - {at: 165s, kind: kill, target: site/frankfurt, silent: true}
  - {at: 165s, kind: kill, target: site/osaka, silent: true}
thresholds:
  - {figure: healthy_delay_ms.p99, max: 1499, region: each, popularity: each}
  - {figure: placement.max_moved_share, max: 0.02}
  - {figure: placement.reversals, max: 0}
  - {figure: placement.move_traffic_share, max: 0.2, region: each}
