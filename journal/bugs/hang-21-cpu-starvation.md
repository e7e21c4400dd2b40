# HANG-21: a cluster with little spare CPU did not recover from a long fault

**Found by** the storage developer, a model, with all processes on 3 cores and 20 s of starvation. The stress tester, a model, later triggered it with one partition.

| Channels | After the starvation |
|--:|---|
| 80 | The cluster recovered in about 10 s and lost no frame |
| 200, which used 85% of the cores before | One run had not recovered 55 s later, and another had recovered only partly |

**At full size.** `regional-degradation-without-replica` needs about 20 cores. On 26, beside builds and other clusters, it collapsed in its first seconds, before any fault, and stayed so for its 100 s: 27,380 origins started, and 9.3 of 19.8 million frames were still unacknowledged at the end. One read-back failed. Alone on 32 cores it passed, with no election. That run was not repeated with the fix.

**Cause.** Each election made a host resend its whole backlog, ahead of its live frames. The resend made the new origin late, and a late origin moved to a node that looked idle because it had just been emptied.

**Fix.** Hosts resume at the live point and send their backlog against credit, background work and moves fit the measured CPU time, and an overloaded node sheds video. [overload-recovery.md](../overload-recovery.md) has the figures.

**Tests.** `TestClusterRecoversFromAFaultOfAMinute` and `TestEveryChannelKeepsItsAudioOnOverloadedNodes` in the simulation, and the scenarios `recovery-*` and `regional-overload`.
