# K50: viewers lost video throughout a regional node's lack of CPU time

**Found by** `scenarios/slow-regional.yaml` at full size. A model traced each node's lag and origins.

**Symptom.** More than 5 s after the fault began, over 1% of a region's viewers were out of budget, in bursts until it ended.

| Cause | Fix | Test |
|---|---|---|
| Handovers needed a lag of 100 ms. A saturated node shows 30 to 90 ms, because its peers' links send less, while its replication ticks are up to 600 ms apart. In two runs, 10 and 20 of 40 origins stayed | A node that is still busy after an overload or slow ticks hands over to replicas that have not been busy for 2.5 s | `TestOriginsLeaveANodeThatStaysBusyAfterItHasDelayedViewers` |
| Without streams the node looked healthy, so edges returned after 2.5 s. Its video was then late, but not the audio that moves streams | Streams leave, by a trial, a node that becomes busy within 10 s of an overload | `TestStreamsLeaveARelayThatTheirReturnMakesBusyAgain` |

**Result.** At full size on 8 cores of a shared machine, with 1% of the parts read back, 0 of 2 runs passed before and 3 of 5 do now. The other two have under 3 viewers of the slow node's region out of budget in the second from 27 s, as its streams return. That is not traced on a cluster. The expected failure `TestStreamStaysTimelyWhileARelayIsSlowOnlyUnderLoad` shows the likely cause: a stream returns to a node that is slow only under load.

That remainder, and its expected failure, were later replaced: see [live-22-starved-machine.md](live-22-starved-machine.md).

**Failed attempt.** Slow ticks first counted as an overload, which accepts a busy successor. One run on a starved machine then had 512 elections.

**Cost.** More shows leave their region after an overload, for at least a minute. Streams may move to and from a slow relay every few seconds, because only load shows whether it has recovered.
