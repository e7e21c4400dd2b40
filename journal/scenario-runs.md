# Scenario runs while the system was built

What the scenarios found, failed runs included. All are full-payload unless they say otherwise. "Shared" is a 32-core machine that ran other jobs; "8 cores" is a quiet virtual machine. A scale applies to viewers and channels. Node data was on tmpfs.

| Scenario | Commit | Machine, scale | Result |
|---|---|---|---|
| `smoke` | b62c009 | shared | Passed at the first run of the whole path: p99 728 ms |
| `smoke` | ad8c30e | shared | Failed: new channels were silent for 3 s. Part index 0 was taken for "unset", which an eviction bug had hidden until it was fixed. The short scenario made the bisection take two minutes |
| `steady` | b62c009 to 7f23c89 | shared, load 60 to 110 | Four invalid runs: the generator lagged ([load-generator.md](load-generator.md)) |
| `steady` | beab4c6 | shared, quieter | Passed: p99 1,085 ms |
| `steady` | 30a29a8 | shared, quieter | Passed: p99 885 ms |
| `forced-moves` | beab4c6, and once later | shared | Invalid twice. The first had one stall, 2 s before its first move |
| `forced-moves` | 30a29a8 | shared, quieter | Passed: no gap, skip or stall |
| `site-loss` | 30a29a8 | shared, quieter | Passed: no frame lost, longest audio gap 287 ms, p99 at most 855 ms in each region from 5 s after each loss |
| `old-disk` | 7f23c89; fedf864 | 8 cores, 0.2; shared, 0.1 | Passed. The one full-size run was invalid |
| `control-plane-outage`, `mass-switch` | ddb162c | 8 cores, 0.2 | Passed: p99 730 ms |
| `isolated-site` | ddb162c | 8 cores, 0.2 | Failed: audio returned 2.1 s after the partition ended, and entries were listed at up to 5.6 s of age |
| `isolated-site` | 7aefe40 | 8 cores, 0.2 | Passed |
| `rolling-restart` | 7aefe40 | 8 cores, 0.2 | Failed: 39 viewer-seconds on hold, mostly in handovers of origins |
| `rolling-restart` | 2c4af18 | 8 cores, 0.2 | Passed, after the player kept a larger margin: p50 rose from 720 to 770 ms |
| `random-faults` | 7f23c89 | 8 cores, 0.2 | Seed 3 failed: 3% loss on an origin's links stopped video for over 6 s, and an LL-HLS viewer got parts twice. It passed on 7ce5b28, as did seeds 4 and 7 to 10 |
| `random-faults` | 2c4af18 | 8 cores, 0.2 | Of seeds 11 to 20, 16 and 20 failed P4 |
| `random-faults` | fedf864 | 8 cores, 0.2 | Seed 20 passed. Seed 16 still failed: two LL-HLS viewers had no video for 6.4 and 6.6 s |
| `stale-manifest` | 7f23c89 | 8 cores | Without its safeguard: 616 listings at 5 s of age or more, p50 1,425 ms, and 29% of viewing out of budget. With it (ddb162c): p50 715 ms and no violation |
| `audio-drift` | 7aefe40 | 8 cores | Without its safeguard, all 30 viewers rejoined out of sync, by up to 641 ms. With it, none |
| `unreliable-hosts` | 7aefe40 | 8 cores | Passed, but its figures showed viewers staying audio-only for 5 s while lower renditions flowed. Out-of-budget time fell from 3.7% to 0.45% on a33ed47 |
| `mobile-viewers` | 7aefe40 | 8 cores, a quarter of the viewers | Failed: 5 switches a minute at p95, and 7 violations of P4 |
| `mobile-viewers` | fedf864 | the same | Passed: p99 1,410 ms, 82.5% of the feasible bitrate |
| `sobel`, reduced-payload | 7ce5b28 | 8 cores, 900 viewers on 35 nodes | Failed P4 for 3 s after a region's links dropped to twice the audio bitrate in one step: heartbeats queued behind video, so peers looked dead |
| `sobel`, reduced-payload | fedf864 | the same | Still failed there, with 11 violations in place of 196: silence of up to 2.3 s |
| `rolling-restart` | 8950b22; 9708b66 | shared, during builds and tests | Failed twice, with 499 and 784 viewer-seconds on hold. The first had all its stalls within 5 s. The second's violations came before the first restart |
| `rolling-restart` | 9708b66 | shared, idle | Passed: no stall or violation, p99 925 ms |
| `isolated-site` | 9708b66 | shared, idle | Passed: p99 815 ms |
| `mobile-viewers` | 9708b66 | shared, idle | Failed at full size: 76% of the feasible bitrate, 3 violations of P4, and P5 in two regions. Not diagnosed |
| `mass-switch` | first release | shared | Passed three times: first frame at p99 515, 525 and 505 ms |
| `stale-manifest`, `audio-drift`, `unreliable-hosts` | 75578a7 | shared, 10 cores | Passed |
| `steady`, `control-plane-outage`, `mass-switch` | bc5ec2f | shared, during tests | Passed: p99 825 ms in each |
| `forced-moves` | 5501890 | shared, during tests | Passed: 20,072 moves, no gap |
| `cut-comparison` | 5501890 | shared | Passed |
| `rolling-restart` | 43f0b00 | shared, idle | Passed: no hold or audio gap, p99 850 ms |
