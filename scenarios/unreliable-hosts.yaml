# Hosts that start late, end early, reconnect, are replaced, suspend tracks or
# have a wrong clock, and viewers that all reconnect at once.
seed: 1
duration: 50s
channels:
  - {name: late, count: 2, start: 10s, end: 35s, clock_error: -90s}
  - {name: reconnecting, count: 2, events: [{at: 12s, action: reconnect}, {at: 25s, for: 4s, action: reconnect}]}
  - {name: replaced, count: 2, events: [{at: 20s, action: duplicate}]}
  - name: suspending
    count: 2
    frame_rate: 29.97
    events:
      - {at: 10s, for: 5s, action: suspend, tracks: [v0]}
      - {at: 28s, for: 3s, action: suspend, tracks: [audio]}
viewers:
  - name: push
    count: 120
    ramp: 3s
    session_length: 25s
    popularity: &uniform {distribution: uniform}
    network: &last-mile {round_trip: 40ms}
    events: &reconnect [{at: 42s, over: 1s, action: reconnect}]
  - {name: hls, protocol: hls, count: 40, ramp: 3s, session_length: 25s, popularity: *uniform, network: *last-mile, events: *reconnect}
  - {name: single, protocol: push-single, tls: true, count: 40, ramp: 3s, session_length: 25s, popularity: *uniform, network: *last-mile, events: *reconnect}
