# HANG-22: an overloaded regional node stalled on its locks, looked idle and lost all audio

**Found by** runs of `regional-degradation`. The limits tester, a model, traced the cause.

**How it showed.** With hundreds of channels and too little CPU time, silences lasted 22 to 63 s without a fault, and millions of frames stayed unsaved. The nodes shed nothing, and kept accepting backlog and origins.

**Cause.** One goroutine fed the relays and acknowledged the hosts of all channels, and took each channel's mutex. Its holders waited for the replica's mutex, an origin start several hundred times. Neither wait counted as lag or utilization, and the goroutine's queue had no bound.

**Fix.** Lag includes both queues, and utilization the time for which they are busy. Each origin has its own goroutine. A running show never waits for the replica's mutex unless the action queue is full, and an origin reads its tail before it locks the channel. The event queue is bounded. A late node has its hosts send in batches. [overload-measurement.md](../overload-measurement.md) has the figures, and what still fails.

**Cost.** The publish protocol has a new optional message, which older hosts and the browser publisher skip. Parts of a batched channel are up to 150 ms later. After a saturation, backlog and chunks return more slowly, as the remembered capacity doubles every 30 s. On a busy node, credit comes one tick later.

**Tests.** `TestLockedChannelStopsNoOtherChannel`, `TestBlockedObserverShowsAsLagAndDelaysNoSaveNotice` and `TestHeldMutexShowsAsLagAndBlocksNoCallOfARunningShow` fail at 5237dcef. `TestFullEventQueueDropsChunksFirstAndEntriesLast`, `TestBusySerialStageCountsAsUtilization` and `TestHostsBatchFramesOnlyAfterAFullNodeHasBeenLate` cover the new parts.
