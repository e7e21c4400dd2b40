# LOSS-37, HANG-25: backlog records never crossed a slow link

**Found by** the core tester, a model. On links of 1.4 Mbit/s, a backlog of 1.8 MB was unsaved after 100 s and 25.7 MB of attempts. A repair over 1.5 Mbit/s never ended. A recording with a backlog always answered 503 over 15 Mbit/s.

**Cause.** A record has 1 MiB or more, and had the timeouts of a part: 5 s in the link and in replication, and 9 s in a read. Each attempt started at the first byte. An export also requested 32 records at once, each from three replicas.

**Fix.** A started bulk message lives while its lane makes progress, replication's timeouts stand still while it is in transit, and reads download records in chunks. [The decision](../bulk-progress.md) has the options. The backlog was then saved after 34 s, the repair ended after 24 s, and the recording took 17 s, in one run each.

**Cost.** A record that takes over 5 s also goes to the second follower, which would otherwise copy it in a repair. A read of a record takes about five more round trips. No format or message changes.

**Tests.** `TestStartedBulkIsCompletedOnALinkOfAnySpeed`, `TestBacklogIsSavedOverASlowLinkWithOneCopyOfEachRecord`, `TestRepairCopiesBacklogRecordsOverASlowLink`, `TestNextOriginSavesInheritedBacklogOverASlowLink`, `TestBacklogRecordIsReadForAsLongAsItArrives`, `TestReadAheadKeepsTheQueueOfItsLinkShort`.

**[Fixed later](loss-37-backlog-expires-while-it-waits.md).** At 80% CPU load, background work gets a third of the spare time, so a minute of every host's video needs more than the hosts' 5 minutes: `TestMinuteOfEveryHostsBacklogIsSavedInTimeAt80PercentLoad`. All of the spare time would just suffice at 80%, and no share does at 85%.
