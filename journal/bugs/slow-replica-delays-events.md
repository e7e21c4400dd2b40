# One lossy replica made missed events unavailable in healthy regions

**Found by** the history tester, a model. With 60% loss at one regional site, the show moved away and stayed live. Edges in the other regions answered 503 to nearly every request for missed events, so players lost bids. New bids took 3 to 8 s.

**Cause.** A scan waited 3 s for every replica that was not silent, although it had a quorum. A call to the origin waited for the first such replica without a limit.

**Fix.** A scan waits 400 ms once it has a quorum. A call goes to the next replica after 500 ms, and each replica's latest answer counts toward a majority, however late it is.

**Cost.** A recording omits the entries that only a slow replica with a longer `retention` still has, as it does for a silent one.

**Tests.** `TestScanDoesNotWaitForAStalledReplicaOnceItHasAQuorum`, `TestCallOfTheOriginGetsAMajorityOfSlowReplicasWhileTheFirstStalls`.
