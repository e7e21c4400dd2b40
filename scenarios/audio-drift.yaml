# Audio-only playout that drifts from video. The run passes, and fails
# with --disable-safeguard audio_clock.
seed: 1
duration: 35s
channels:
  - name: shows
    count: 3
    events:
      - {at: 8s, for: 15s, action: suspend, tracks: [video]}
viewers:
  - {name: push, count: 30, ramp: 3s, network: {round_trip: 40ms}}
thresholds:
  - {figure: alignment_ms.max, max: 33}
  - {figure: audio_gap_ms.max, max: 300}
