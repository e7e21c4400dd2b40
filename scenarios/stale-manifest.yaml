# An edge that caches playlists by time. The run passes, and fails with
# --disable-safeguard playlist_freshness.
seed: 1
duration: 35s
probes_per_second: 20
channels:
  - {name: shows, count: 6}
viewers:
  - {name: hls, protocol: hls, count: 60, ramp: 3s, network: {round_trip: 40ms}}
faults:
  - {at: 20s, kind: kill, target: origin/ch0, silent: true}
thresholds:
  - {figure: delay_ms.p99, max: 1499, to: 20s}
  - {figure: delay_ms.p99, max: 1499, from: 25s}
