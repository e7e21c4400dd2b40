# LOSS-53: late video never reached the archive after an outage of 6 minutes

**Found by** the core tester, a model. Segments were archived before their video was saved. The video arrived while the store was absent for 365 s, and then expired.

**Cause.** The searches for such parts, and the hold on their expiry, ended 6 minutes after the segment, whether or not a search had succeeded. An outage of the cluster had the same effect. The hold also ignored the backlog's delay.

**Fix.** Both last while `MissingCount` is positive. It becomes 0 only after a search that started when the replicas could no longer save a part of the segment. A damaged source file ends the searches too, since each would fail.

**Cost.** Parts that are never saved hold expiry for up to a segment, a search interval and a checkpoint interval longer. A cataloger of an earlier release never resets the count, so an upgraded replica can hold expiry until that one is upgraded or has closed the show.

**Tests.** `TestLatePartsAreArchivedAfterAnOutageBeyondTheBacklogReach` failed before, for the store and for the cluster. `TestPartsThatAreNeverSavedHoldNoExpiryAfterTheBacklogReach` checks that the hold ends. The tester's case now holds.

**A regression.** The recordings tester, a model, erased a channel's directory in the archive while its parts were awaited. The last search then failed for ever, which held the expiry of every channel on its replicas, and their drains. A search that finds no file now counts the log's slots alone (`TestPartsThatAreNeverSavedHoldNoExpiryAfterTheirShowIsErasedFromTheArchive`).
