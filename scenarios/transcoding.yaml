# The viewers of mobile-viewers.yaml, hosts that send one rendition of real video,
# and cores to transcode a quarter of them. Compare pictureless_seconds with that
# of --transcode off and of --strategy most-popular-first. It needs ffmpeg.
seed: 1
duration: 90s
topology_file: topologies/six-regions-transcoding.yaml
read_back_share: 0.2
transcode: auto
channels:
  - name: studio
    count: 20
    <<: &real
      regions: [washington, dallas, frankfurt, tokyo, sao-paulo]
      ladder_kbps: [1500]
      encoded_width: 1280
      encoded_height: 720
    network: {round_trip: 30ms}
  - name: phone
    count: 10
    <<: *real
    frame_rate: 15
    keyframe_interval: 2s
    audio_sample_rate: 44100
    clock_error: 3s
    network: {round_trip: 60ms, jitter: 15ms, loss: 0.005}
  - name: smooth
    count: 10
    <<: *real
    frame_rate: 60
    keyframe_interval: 4s
    network: {round_trip: 30ms}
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
