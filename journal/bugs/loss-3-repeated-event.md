# LOSS-3: a repeated bid was saved in two generations

**Found by** the history and API testers, both models. A bid that was repeated with its `id` appeared twice, after two replicas were paused or after all three lost their disks.

**Cause.** The paused replicas saved an entry after the next generation's origin had read their log. With empty disks, the lost log read as one without the event.

**Fix.** The first needs the old generation to be sealed before the next starts, which is a change of replication. If a log still has two copies, a repeat returns the later one, which is the one that was confirmed. For the second, a generation whose first entry continues a session's frame numbers shows that earlier entries existed. If none can be read, an unknown `id` gets 503.

**Left.** If the host's session is lost with all three disks, as that of a direct RTMP encoder is, the log has no such evidence, and the repeat is saved. If the first copy can be read again later, a recording leaves it out.

**Cost.** After every copy of a live show is lost, events with a new `id` get 503 for five minutes. Those without an `id` are saved.

**Tests.** `TestEventIDIsUnknownAfterEveryCopyOfTheShowWasLost`, `TestRepeatedEventIDReturnsTheCopyOfTheLatestGeneration`, `TestEventThatALaterGenerationRepeatsIsExportedOnce`.
