# HANG-21: a cluster with little spare CPU does not recover from CPU starvation (open)

**Found by** the storage developer, a model, with all processes on 3 cores and 20 s of starvation.

| Channels | After the starvation |
|--:|---|
| 80 | The cluster recovered in about 10 s and lost no frame |
| 200, which used 85% of the cores before | One run had not recovered 55 s later, and another had recovered only partly |

**Cause.** Each election makes a host resend its backlog. The cluster of 200 channels held about 40 elections a second, each with a resend.

**Fix.** None was attempted.

**Test.** There is none. The bug has shown only on real processes that saturate their cores, in runs of over a minute.

**At full size.** `regional-degradation-without-replica` needs about 20 cores. On 26, beside builds and other clusters, it collapsed in its first seconds, before any fault, and stayed so for its 100 s: 27,380 origins started, and 9.3 of 19.8 million frames were still unacknowledged at the end. One read-back failed. Alone on 32 cores it passed, with no election.
