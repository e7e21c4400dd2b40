# The origin is lost while only its link to the nearer follower is capped. About two runs in five fail while LIVE-42 is open.
seed: 3
duration: 18s
topology:
  regions: [{name: east}, {name: west}, {name: eu}]
  round_trips: [{from: east, to: west, ms: 65}, {from: east, to: eu, ms: 210}, {from: west, to: eu, ms: 265}]
  sites: [{name: nyc, region: east}, {name: bos, region: east}]
channels:
  - {name: shows, count: 4, regions: [east], ladder_kbps: [1200, 300]}
viewers:
  - {name: nyc, count: 8, ramp: 2s, sites: [nyc], popularity: {distribution: uniform}}
  - {name: hls, protocol: hls, count: 8, ramp: 2s, sites: [bos], popularity: {distribution: uniform}}
faults:
  - {at: 2s, for: 10s, kind: degrade, target: site/east, peer: site/west, mbps: 1}
  - {at: 8s, kind: kill, silent: true, target: site/east}
