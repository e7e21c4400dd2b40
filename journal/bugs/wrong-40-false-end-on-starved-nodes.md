# WRONG-40: starved nodes ended live shows

**Found by** the checker, in a run on a machine that [lost half of its CPU time](../overload-measurement.md). Its logs were not kept, so the cause below is that of a reproduction.

**Reproduction.** Three regions on two cores, with 60 or 80 channels and 140 viewers. For 70 s, processes are stopped for random times and continued briefly.

| Stopped | For about, and then running for | `P4.false_end` |
|---|---|--:|
| Regional nodes | 0.8 s and 10 ms, 1.3 s and 2 ms, 1.4 s and 12 ms | 0, 0, 0 |
| Every process | 0.8 s and 10 ms | 0 |
| Every process | 1.6 s and 20 ms | 11 |
| The same, three pairs side by side: without the fix | | 0, 30, 0 |
| With the fix | | 0, 0, 0 |

Two more runs with the fix had none either, but shared their cores with tests and had not recovered at their end. So few runs prove little. The seeded test fails at its first seed without the fix.

**Cause.** The reconnect window [excluded](false-show-end-after-an-outage.md) only the part of a pause beyond 2 s. An origin that ticks every 1.6 s can take no host, whose connection needs several steps within 3 s, but all that time counted. The next origin summed the hold entries in the same way, and ended the show with its first entry. The edges and the viewers passed on what it had saved.

**Fix.** An interval of over 500 ms between two ticks or two hold entries counts for nothing. A replica without an origin had the same fault by reading, and now counts only the time since its last late tick.

**Cost.** A show whose host has left ends later on a node that is that late.

**Tests.** `TestTimeOnStarvedOriginsDoesNotCountTowardTheReconnectWindow`, `TestReplicaThatLacksCPUTimeDoesNotEndAClosedGenerationsShow`.
