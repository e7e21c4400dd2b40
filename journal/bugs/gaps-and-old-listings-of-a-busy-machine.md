# Unexplained gaps and old listings on a busy machine

Two reports of the scenarios' checker were traced. Neither led to a defect in a node.

## Ten gaps after the loss of a region

The stress tester, a model, saw 10 `P3.gap_cause` violations in one run that destroys a region and then a second regional site (20 nodes, 50 channels, 300 viewers), on a shared machine. Its history was not kept. The scenario needs 1.8 cores.

| Commit | Cores | `P3.gap_cause` | When |
|---|--:|--:|---|
| 65ef63e | 3 | 0 | |
| ccc28ae | 3 | 0 | |
| 65ef63e | 2 | 4 | At 50 s. One video part was late, for four viewers at three sites |
| 1968a21 | 2 | 251 | The examples are from 129 to 135 s, during the repair of two empty nodes |

**Wrong guess.** 50 s is when the lost replicas are replaced, so the replacement was suspected. With three cores, the age of arriving video has no step there: 622 ms at p99, against 620 ms before. With two, it rose for all viewers together, and as much at 6 to 12 s, before any fault. The tester's gaps were therefore probably a wait for the CPU, which the schedule does not show. The last row shows that a repair can cause that wait on a machine without spare CPU.

## Listings over 5 s old

A run of `control-plane-outage` whose generator paused for 221 ms had five listings up to 16 ms over the limit. An edge lists up to 4.5 s of age, so half a second was unaccounted for.

**Wrong guess.** The edge's cluster time was suspected. An independent process polled `/time` on six edges while an overloaded generator reported 1,963 old listings. No clock was off, and no response took over 23 ms from its timestamp to the poller. Inside the generator, a pipe took up to 1.1 s to deliver in the seconds of the first violations.

**Probable cause.** The checker takes the time at which the generator reads a response for its arrival.

**Tried and undone.** Commit f1470d3 subtracted the generator's timer lag from a listing's age. That made a promise's check more lenient, changed the format of history files, and would not explain the original run, whose pause was 221 ms of the 516 ms. The kernel's receive timestamp would be exact, but the emulated last mile is inside the generator too. The check is as strict as before.
