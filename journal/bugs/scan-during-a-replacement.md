# Exports failed while a lost replica was replaced

**Found by** the history tester, a model. About 20 s after a site's loss, exports got 503 for under a second, although two replicas were healthy.

**Cause.** A scan needs two answers of one version of the replica set, and asked once. The survivors adopt the next version at different times.

**Fix.** While only the versions differ, the scan asks again, for up to 3 s.

**Test.** `TestScanWaitsForTwoReplicasToAdoptOneVersion`.
