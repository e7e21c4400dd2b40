# A recording link expired early

**Found by** a tester, a model, by reading. The operator tester, a model, got 403 after 90 s with a retention of 20 s.

**Cause.** The link needed its generation in the channel's record, from which expiry removes it.

**Fix.** The record keeps the number of the channel's first generation when its set expires.

**A failed attempt.** The first version required only that a link be newer than the ID's last deletion. A verifying tester, a model, opened a successor with it, after a restore and after a deletion by an earlier release. Neither records a deletion.

**Cost.** One field in the channel's record.

**Tests.** `TestLinkOutlastsTheExpiryOfItsGeneration` and `TestLinkDoesNotOpenASuccessorWithoutARecordedDeletion`.
