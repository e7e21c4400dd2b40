# WRONG-53: a show read complete although the archive at its new URL lacked segments

**Found by** the operator tester, a model. The archive was copied, and its URL changed by a rolling restart during a show. The show read `complete` with `gap_count` 0, but 5 or 6 listed segments were only in the old store, although the logs had them.

**Cause.** A segment's `ArchivedRevision` named no store.

**Fix.** A segment records a hash of the URL under which it was written. A node with another URL compares each such segment of an open show with its store, newest first and after the new segments, and writes what is missing. The show is not complete before that. If the log no longer has the media, the segment gets an `expired` gap and no file: a file with a slate would keep a later copy of the old store from filling the gap.

**Rejected.** Asking the store for every file before a show is complete needs no stored field. It costs thousands of requests after each failover of a long show, and takes an outdated copy of a segment for the current one.

**Cost.** The optional catalog field `store_id`. After a change of the URL, each open show is read once from the store, and `show.archived` is posted again for those that ended in the last 7 minutes. Regional nodes that reach one store by different URLs do the same after each change of the cataloger.

**Limits.** Closed shows and segments that an earlier release has written are not compared, so a move still needs a copy after the change. An endpoint that changes only in the environment is not noticed.

**Tests.** `TestArchiveAtAnotherURLGetsTheSegmentsThatItLacks` and `TestExpiredSegmentsOfAnotherArchiveAreGapsThatACopyFills` failed before the fix.

**A cost that a tester measured.** If nodes reach one store by different URLs, a restart of a cataloger posts `show.archived` three times for each show that ended in the last 7 minutes. It stays, since a moved store needs the same step for its playlists.

**The first procedure truncated shows.** It had one copy before the restart. The last tester, a model, ended a show over 7 minutes before that restart, and the new store kept the copy's running playlists: 480 of 1,500 pictures, reported as complete, in 6 of 6 channels. With a second pass just before the restart everything was whole (one run), so the procedure has that pass. The nodes still do not compare closed shows.
