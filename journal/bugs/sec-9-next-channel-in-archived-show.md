# SEC-9: a private channel's media was written into an earlier channel's archived show

**Found by** the archive tester, a model. A live channel was deleted, and its ID was used and deleted again. The first show then got all frames and bids of the second.

**Cause.** The first channel's catalog took the latest tombstone for its own, and read on into the next channel's generation.

**Fix.** Each replica keeps the last record that it has seen of the channel itself, on disk and in its exchanges. It reads no generation after that one.

**Cost.** One more write of the catalog when the record changes while the archive lacks something. Shows that 5237dcef has already mixed stay as they are, because livedge deletes nothing in the archive.

**Test.** `TestDeletedChannelTakesNothingOfTheNextOne`. The seeded tests also refuse a replay with two channels.
