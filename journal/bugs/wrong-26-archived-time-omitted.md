# WRONG-26: a recording or a list omitted archived time

**Found by** the archive and operations testers, both models. Each answer had status 200 or 404, and no gap.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A replica returned, or a backup was restored | The archive was read after the log's end only if the log was empty | It is read unless the log covers the end of the range | `requireEntries` in the seeded tests of `internal/node/shows` |
| All three disks were replaced | The archive's list was read only after `livedge restore` | Every catalog reads it once. It answers before that only if it has the channel's whole history | `TestReplicasOnEmptyDisksListTheArchivedShows` |
| The store sent no `Content-Length` | A size of -1 was read as 0 | The body is read to its end | `TestResponseWithoutALengthGivesTheWholeFile` |

The second fix also lets a new channel of a restored cluster work without the store (HANG-27, `TestNewChannelOfARestoredClusterNeedsNoStore`).

**Cost.** One more call for a recording that reaches the log's end. A channel without shows that is older than its replica's process answers 503 while the store is down, until one read has succeeded.
