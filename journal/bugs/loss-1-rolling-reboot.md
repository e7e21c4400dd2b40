# LOSS-1: a rolling reboot lost saved parts

**Found by** the storage and operator testers, both models. Three replicas were rebooted in turn, each for over 20 s, with intact disks. 134 of 302 saved parts then answered 404 while every stream was healthy. A drain reported `drained` with 6% copied, and a replaced origin's backlog was never saved.

**Cause.** A retiring node that was silent for 20 s counted as copied, and left the channel's record. It also left the record when its successor was replaced.

**Fix.** A replaced node stays in `former_replicas` until the holder of its seat has copied it or misses nothing, or an operator removes it. It remains a source of repair. A replaced node offers its tentative records when it returns.

The first version let a former replica be the spare for another seat, which turned two copies into one. The new schedules found that.

The pacing of repair is unchanged, because no part's safety depends on it any more. With 120 channels and 120 s of history, all 360 sampled parts read back after a rolling reboot.

**Why the simulation missed it.** Only a destroyed node ever counted as lost, outages lasted at most 3 s, and the checker booked every replacement as a data loss, which excused the result.

**Cost.** One more field in the registry and one more message type. If a dead node may have held the only copy of a slot, that slot answers 503, and recordings of the channel may too, until the node returns or is removed or the slot expires.

**Tests.** `TestLongOutages` and the other tests in `internal/storage/replication/outage_test.go`. Both causes are in `plantedOutageBugs`.

## A sealed stream waited for a lost site for good

**Found by** the core tester, a model. After a restart of the whole cluster and a later site loss, the repair never ended, and one more restart made recordings 503. A replica of a sealed stream must copy from every node, and the fix above no longer counted a silent one as copied.

A sealed stream does not grow, so a peer that finished its repair after the seal has everything. It now says so in its inventory, and stands in for silent predecessors. `TestSealedStreamIsRepairedAfterTheLossOfASite`.
