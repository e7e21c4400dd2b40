# HANG-28: an edge panicked on a request for the slate, and a short table stopped a start

**Found by** the follow-up tester, a model.

**Cause.** An edge that waits for a channel's record kept the feed's last 200 calls, so its window could start inside a segment, with no formats or with the previous segment's. The slate's format was then nil. Nothing recovered a panic on an event loop.

A part table of 16 bytes is its header, which ends with its own checksum, so it passed as a whole table. The header's error then ended the start in place of a rebuild.

**Fix.** Deferred calls are dropped by whole segments. A panic in a handler resets its connection, and one in a replay's goroutine answers 500. Only an unknown format version keeps a table from being rebuilt.

**Cost.** None measured.

**Tests.** `TestEntriesHaveTheirOwnFormatsAfterALongWaitForTheRecord`, `TestPanicCostsOnlyItsConnection`, `TestTableOfAnyShorterLengthIsRebuilt`.
