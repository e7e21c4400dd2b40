# After a restore, a replaced host went live and published off-air media

**Found by** the archive tester, a model, as a lead. Host A went offline and B replaced it. All disks were lost, and the cluster was restored with `--keep-stream-keys` from a backup that predated both. When A returned it was live again, and all that it had captured meanwhile was published: 2,943 pictures, against 538 after a plain restart. If B continued through the restore, A was refused, but had 1,899 saved.

**Cause.** An origin knows the last session from its log or the channel's record, and the catalog notes takeovers from the log. The restore had lost all three. The catalog also dated a continuing B from its first entry after the restore.

**Fix.** For a session that began before the restore, the origin asks a replica whether the archive has a later one, and the search for the time of a takeover does too. The successor's start stands in for that time. The replica reads the lists of shows and their timelines directly: recovering the catalog first was rejected on paper, because that waits for every regional node. Shows that ended before the restore are listed by their start, since A's earlier frames become a show that follows B's in the log.

**Cost.** A host that continues through a restore waits for two or more reads of the archive, for at most 1 s at each node. A replaced host's backlog waits while neither the catalog nor the archive can name its successor.

**Limits.** The host is accepted if there is no archive, or if that does not answer in time, because its outage must not stop a show. A successor that joined a show which was still running at the loss is known only once the catalog has recovered that show.

**Tests.** `TestHostThatWasReplacedBeforeARestoreIsRefused`, `TestRestoreKnowsFromTheArchiveThatAHostWasReplaced` and `TestBacklogFromBeforeARestoreIsListedByItsStart`.
