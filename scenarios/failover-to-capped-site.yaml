# Viewers fail over to a capped site that has none of their channels. It fails while LIVE-43 is open.
seed: 3
duration: 28s
topology:
  regions: [{name: east}, {name: west}, {name: eu}]
  round_trips: [{from: east, to: west, ms: 65}, {from: east, to: eu, ms: 70}, {from: west, to: eu, ms: 125}]
  sites: [{name: nyc, region: east}, {name: bos, region: east}]
channels:
  - {name: shows, count: 4, regions: [east], ladder_kbps: [1200, 300]}
viewers:
  - {name: nyc, count: 8, ramp: 2s, sites: [nyc], popularity: {distribution: uniform}}
  - {name: hls, protocol: hls, count: 8, ramp: 2s, sites: [nyc], popularity: {distribution: uniform}}
faults:
  - {at: 2s, for: 20s, kind: degrade, target: site/bos, mbps: 0.8}
  - {at: 10s, kind: kill, silent: true, target: site/nyc}
