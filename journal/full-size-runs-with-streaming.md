# Full-size runs with streaming

Three runs on a 32-core virtual machine that ran nothing else. Its host took CPU time from it, which the table gives as steal.

| Scenario | Steal | Result |
|---|--:|---|
| `site-loss` | 301 s, 9% | Valid. Push delay 430 ms at p50 and 660 ms at p99, 0.22% out of budget, 343 s of hold in 177,420 s of viewing, no lost frame. **Failed** with 7 `P3.skip` |
| `rolling-restart` | 3,903 s, 49% | Invalid. 41% out of budget, 102,497 of 2,236,173 frames unacknowledged, 5 `P1.content`, 3 `P1.read_back` and about 71,000 other violations |
| `site-loss`, after the fix below | 1,745 s, about half | Invalid. 33% out of budget, 1,500 frames unacknowledged, about 31,000 violations. None was `P3.skip` or P1 |

No earlier version ran under the same steal, so these runs do not show whether streaming made that case worse.

## The seven skips

All were one video part at the moment when an edge site was lost, and each was the part before a keyframe. The check of frame numbers found no frame missing.

A keyframe's chunk can arrive before the message that ends the previous part. The Go viewer then advanced its position past that part, resumed after it, and never reported its end. It now advances only as far as the response has ended parts. The cause is from reading. The fix has no regression test, and only the invalid run after it.

## The P1 violations

The three `P1.read_back` were refused connections to nodes that were still restarting.

The five `P1.content` are probably the load generator's. Its ledger forgets a frame's hash at the first acknowledgement, and a frame can be acknowledged in a backlog record and in a part. In one channel, a record was acknowledged for frames 798 to 817 and a part for 816 to 821. Two other parts were "acknowledged from frame 0", which is what a forgotten frame gives. The data was not kept, so that run cannot be checked again.

The publisher reports a saved range whole if any of its frames is new, so overlapping acknowledgements are within its contract. A test with two such ranges gave the same symptoms: a part "from frame 0" and a wrong digest. It also showed a second error: the frames counted as saved twice, which could hide as many lost ones. The ledger now keeps each frame, and compares every acknowledged range as before. No `P1.content` appeared in over 6 million read-backs [on separate machines](scale-with-streaming.md).

## After the changes for real TCP

One run each, on a 32-core virtual machine. [players.md](../docs/reference/players.md#scenarios) has the figures.

| Scenario | Result |
|---|---|
| `site-loss` | **Failed**, with 5.8% out of budget and 4,213 `P3.gap_cause`, the first before any fault. It ran first on a fresh machine, whose processors waited 451 s for the host during it and `steady`. So it neither confirms nor excludes a regression. A run with 7% of the viewers passed, with 0.39% out of budget |
| `steady` | No violation |
| `rolling-restart` | **Failed** with 20.4 s on hold. 14.4 s were in three bursts of one region each, at about 113, 122 and 133 s, while its edges restarted. The rest was scattered. The cause of the bursts is not known |
| `recovery-pause` | It met its limit of 1% out of budget, but **failed** with 21 `P4.silence` of up to 2.08 s. In a scaled run's trace, the first entries after the pause came 1.7 s late and had only filler, so the time goes before the edge |
| `mobile-viewers` in packet mode | **Failed.** Its p50 of 1,035 ms is nearly twice that of one edge alone over the same kernel. In this mode the links between nodes and of the hosts pass the TUN device too. Whether the emulator or the cluster adds the delay is not known |
| `streaming-formats` | Passed, but the p99 with keyframes every 2 or 4 s is over 1 s. I guessed that the window delays a join's backlog. Sampling a full window every 10 ms changed nothing in virtual time, so that was dropped |
