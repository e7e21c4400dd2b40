# Twice Sobel Market's load for "livedge simulate": 4,000 channels and 3 million viewers at reduced payload.
# docs/reference/simulation.md has its memory and time.
#
#  3 s   one channel goes from no viewers to 1 million
#  9 s   a regional site and an edge site are lost
seed: 1
warmup: 2s
duration: 16s
topology_file: topologies/sobel-large-edges.yaml
scale: {sites: 0.5}
channels:
  - {name: shows, count: 3999, ladder_kbps: &ladder [32, 24, 16], audio_kbps: 16, frame_rate: 15}
  - {name: flash, count: 1, ladder_kbps: *ladder, audio_kbps: 16, frame_rate: 15, regions: [washington]}
viewers:
  - name: all
    count: 3000000
    ramp: 3s
    session_length: 60s
    channels: [shows]
    events: [{at: 3s, over: 5s, for: 14s, share: 0.3334, action: switch, channel: flash}]
faults:
  - {at: 9s, kind: kill, target: site/frankfurt, silent: true}
  - {at: 9s, kind: kill, target: site/osaka, silent: true}
