# Viewers on lossy last miles whose bandwidth keeps changing, some of whom stop
# reading or vanish, and hosts with other frame rates, keyframe intervals and clocks.
seed: 1
duration: 90s
topology_file: topologies/six-regions.yaml
read_back_share: 0.2
channels:
  - {name: studio, count: 20, bitrate_variation: 0.2, network: {round_trip: 30ms}}
  - name: phone
    count: 10
    frame_rate: 15
    keyframe_interval: 2s
    audio_sample_rate: 44100
    clock_error: 3s
    network: {round_trip: 60ms, jitter: 15ms, loss: 0.005}
  - {name: smooth, count: 10, frame_rate: 60, keyframe_interval: 4s, network: {round_trip: 30ms}}
viewers:
  - name: cellular
    count: 1500
    ramp: 10s
    session_length: 60s
    network: {round_trip: 60ms, jitter: 15ms, loss: 0.005, kbps: 8000, min_kbps: 700, change_every: 10s}
    vanish_share: 0.05
  - name: weak
    count: 400
    ramp: 10s
    session_length: 60s
    network: {round_trip: 90ms, jitter: 20ms, loss: 0.01, kbps: 2000, min_kbps: 200, change_every: 10s}
    stall_share: 0.05
  - name: hls
    protocol: hls
    count: 200
    ramp: 10s
    session_length: 60s
    network: {round_trip: 60ms, jitter: 15ms, loss: 0.005, kbps: 8000, min_kbps: 700, change_every: 10s}
thresholds:
  - {figure: bitrate_share, min: 0.8}
  - {figure: switches_per_minute.p95, max: 4}
