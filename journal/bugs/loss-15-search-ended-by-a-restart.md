# LOSS-15: a second restart ended the search after a restore

**Found by** the cluster fixer, a model, in a test of the replica service. After a restore, the listed replicas restarted again before the nodes with the history had answered. They then counted as repaired, so recordings answered 404 and the old nodes could be removed.

**Cause.** A disk counted as older than its replica set only until it had stored the set's version, which is the first thing that a replica does.

**Fix.** The promise record also stores that the disk is outdated, until the search ends.

**Cost.** One new bit in that record, and one more write when a search ends.

**Test.** `TestSearchAfterARestoreSurvivesARestart`.
