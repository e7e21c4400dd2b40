# LOSS-35: frames that viewers saw were not recorded without a host

**Found by** the core tester and the record tester, both models. With `release: saved`, the last 2 to 5 pictures of a show were missing after the origin crashed within 2 s of its end, and 9 to 12 short runs after all replicas restarted and no host returned. A review added the deletion of a live channel. `test/frames` skipped these seeds.

**Cause.** Released chunks wait in the replicas' chunk logs until an origin saves them. Nothing elected an origin for them, an origin without a host's session ignored them, and they expired after 5 minutes. A deletion stopped replication with them still in the logs.

**Fix.**
- A replica whose offer finds no origin and an ended show asks the replicas to start one (`StartsOrigin`). In a new generation that origin adopts the last session, and writes only entries that end a show. Their capture time stays within a reader's reach of the frames, so the length of the outage does not matter.
- Chunks expire with `retention`, and not at all with an archive.
- With an archive, `DELETE` ends a running show and waits until a majority of the replicas holds no unsettled chunk.
- An offer goes in calls of 128 KiB. One call of up to 4 MiB never ended on a slow link, and would now have repeated for ever.

**Options rejected.**
- *Start the origin at once, and let it hold for the reconnect window.* Replicas offer restored chunks within a second of their start, so nearly every restart would have begun its generation before the host arrived. That first entry must state the host's first unacknowledged frames, from which lost entries are detected.
- *Call `Acquire` whenever no origin answers.* `Acquire` seals a stream after 20 s without a quorum. A follower that is cut off nearly always has overdue chunks, and would seal its replica of a healthy show.
- *Let the archive read the chunk logs of a deleted channel.* No one replica has all released chunks, so the result would depend on who answers.

**Wrong guess.** The first version wrote the carrying entry under the old session. The show monitor took that for a continued show, and sent no `channel.ended` after the outboxes were lost. `TestEndIsReportedAfterTheNextGenerationHasStartedAnotherShow` caught it.

**Cost.** After a restart of several replicas without a host, the frames are saved when the reconnect window ends, and the channel gets a new generation. A deletion asks the replicas once, and that of a live channel with an archive also waits for the show's end. By the catalog's rules, frames that are restored over 7 minutes late form a short show of their own; this was not run.

**Regression.** The tester of this fix, a model, found that a deletion answers 503 for as long as full disks or capped links keep video unsaved, while the replay stayed public. The channel now becomes private when the wait ends (`TestDeletionThatWaitsForUnsavedFramesMakesTheChannelPrivate`, which failed first). The 503 was [HANG-30](hang-30-deletion-waits-for-unsaved-frames.md).

**[Fixed later](loss-35-long-outage.md).** If a channel has no quorum for over 5.5 minutes and its log then continues, with a host or with holds, readers would not look for a record that far from its frames, so the origin discards them (`TestRestoredFrameIsSavedWhenAHostContinuesAfterALongOutage`). A channel that is deleted while no majority of its replicas answers loses them too.

**Tests.** `TestShownFrameSurvivesTheLossOfTheOriginWithTheHost` has no skip, and also ends shows and leaves out the next host: 92 of 300 seeds failed before, and 0 of 600 after. It imitates the election, so `TestShownFramesAreArchivedAfterAllReplicasRestartWithoutAHost` and `TestShownFramesOfADeletedLiveChannelAreArchived` run real processes. Both fail with 5237dcef. `TestAdoptedSessionSavesRestoredFramesWithinReachAfterAnyOutage` covers outages of up to a day.
