# WRONG-52: a node that returned long after a deletion changed the archive

**Found by** the operator tester, a model. An origin's node died during a show, the channel was later deleted, and the node returned after 12 minutes. It archived from its old log, split the finished show and overwrote its audience figures.

**Cause.** The replicas forget a deleted channel 10 minutes after they have archived it. The returning node then had the only catalog, which was behind the archive, and a log whose end the next origin had replaced.

**Fix.** A catalog that has not seen its channel's deletion, and whose last entry is over 10 minutes old, first takes the complete shows from the archive's list. It then skips their entries, and uploads only what the list lacks.

| Option | Result |
|---|---|
| Take the replicas from the registry's last deletion | Rejected on paper: that can be another channel's, and a node that was never replaced has the same fault |
| Take the list for every deleted channel | Rejected on paper: a listed show is closed, so it would lose a pending notification and late frames |
| **Take it only after a missed deletion** | Chosen |

**Cost.** One read of the archive for each such channel at a start. A catalog with old entries waits up to 10 s after the start for a current directory.

**Limits.** A catalog that 5237dcef wrote does not say whether it has seen the deletion, and is not caught up. Nor is one whose node gets no current directory within 10 s, until it has one.

**Test.** `TestReplicaThatReturnsLongAfterADeletionChangesNoArchivedFile`.
