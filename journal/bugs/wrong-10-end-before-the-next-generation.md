# WRONG-10: no `channel.ended` if the next show followed a restart at once

**Found by** the operator tester, a model: `live`, `live`, `ended` after all replicas had restarted.

**Cause.** The replicas reported the end of an interrupted show only while the next generation had no entry.

**Fix.** They also compare its first entry with the last of the old one. Another session, after `/end` or after `reconnect_window`, ends the old show. That notification can arrive after the next `channel.live`, with a lower `part_index`.

**Test.** `TestEndIsReportedAfterTheNextGenerationHasStartedAnotherShow`.
