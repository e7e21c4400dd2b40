# A drain waited 6 minutes for parts that a deleted channel could not get

**Found by** a model, in a soak run. One drain had not ended after 45 s, with 4 deleted channels pending. A seeded simulation then showed such a wait. That the soak run had the same cause is an inference.

**Cause.** A segment that lacks a named part awaits it for `media.BacklogReach`, and holds back expiry meanwhile. It did so after a deletion too, when no replica saves a part.

**Fix.** The first search that starts `maxPartWait` (40 s) or more after the deletion is the last one. If it finds no new part, the segment awaits none. A search fails while a replica does not answer, for the first 10 minutes after the deletion.

Ending the wait at the deletion itself would lose a part that was saved since the previous search.

**Cost.** None in format or protocol. Such a channel still delays a drain by about a minute.

**Test.** `TestDeletedChannelAwaitsNoUnsavedPart` (seeded). Without the fix, 4 of 12 seeds fail.
