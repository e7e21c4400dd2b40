# Baseline

The first version that ran the main job end to end and passed `scenarios/steady.yaml`. Later versions are measured against it.

- Commit: `beab4c636eba9f4b1e518db3a32ce99f87d6d290`, tagged `baseline`.
- Command: `livedge bench scenarios/steady.yaml`, full payload: 29 nodes, 100 channels, 2,980 viewers at the peak, 6,492 sessions in 60 s.
- Machine: 32 vCPUs of AMD EPYC, state on tmpfs. Other jobs were running (load average 56).
- The edge served with net/http, and nothing had been profiled.

| Figure | Value |
|---|---|
| Violations of P1 to P5 | 0 |
| Delay, p50 and p99 | 725 ms, 1,085 ms |
| p99 by region | 1,015 (washington) to 1,130 ms (sao-paulo) |
| p99 of the top 1% and the bottom half of channels | 1,065 ms, 1,075 ms |
| Samples out of budget | 0.25% |
| Share of the feasible bitrate | 99.9% |
| First frame, p99 | 905 ms |
| Longest audio gap | 179 ms |
| Frames sent and lost | 867,418, 0 |
| Edge tier | 5.17 cores, 5.5 GB |
| Regional tier | 4.65 cores, 6.9 GB |
| Generators | 4.69 cores |

Four earlier attempts were invalid: at a load average of 60 to 100 the generator lagged. A fifth, on an 8-core machine, was invalid for the same reason and had thousands of violations. The scenario needs about 18 free cores.
