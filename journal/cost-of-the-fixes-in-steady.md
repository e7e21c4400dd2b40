# What the fixes since release 0.5.0 cost in `steady`

`livedge bench scenarios/steady.yaml` ran alternately at 5237dcef and 72282efe, three times each, on an idle machine with 32 cores. No run had a violation or a lost frame.

| Figure | 5237dcef | 72282efe |
|---|---|---|
| Delay p50, ms | 410, 400, 400 | 400, 395, 395 |
| Delay p99, ms | 670, 660, 660 | 665, 660, 665 |
| First frame p99, ms | 560, 555, 545 | 545, 545, 545 |
| CPU time of nodes and generators, s | 1,440, 1,320, 1,259 | 1,192, 1,093, 1,115 |
| Time that the cores waited for the hypervisor, s | 60, 9, 3 | 9, 1, 1 |

The CPU time includes the speed work of this release, so it does not isolate the fixes.
