# The whole path on 2 cores in under 40 s: the topology of "livedge up", both
# protocols, channel switching and a move through two cuts. Viewers buffer for
# 1.2 s, so that a pause of a shared CI machine does not stall them.
seed: 1
duration: 16s
channels:
  - {name: shows, count: 4}
viewers:
  - {name: push, count: 18, ramp: 2s, session_length: 10s, min_delay: 1200ms, network: {round_trip: 40ms}}
  - {name: hls, protocol: hls, count: 6, ramp: 2s, session_length: 10s, min_delay: 1200ms, network: {round_trip: 40ms}}
moves:
  - {at: 5s, cut: 0}
  - {at: 10s, cut: 4}
thresholds:
  - {figure: delay_ms.p99, max: 1499, region: each}
  - {figure: frames.lost, max: 0}
  - {figure: placement.moved_share, min: 1}
