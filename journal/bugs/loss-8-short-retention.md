# LOSS-8: one node's retention or clock deleted parts early

**Found by** the operator and storage testers, both models. With `retention: 10s` on one of three nodes, an earlier generation answered 404 on all. Parts also expired at once after a backward clock step and a power loss.

| Cause | Fix | Test |
|---|---|---|
| The first replica dropped a generation from the registry by its own cutoff | Every holder confirms that it has expired the generation | `TestShortRetentionOfOneNodeDropsNoGeneration` |
| The hold of an entry with an early time reached the disk up to 1 s after the entry | The index log saves such a hold before its commit | `TestNoClockReadingDeletesAPartEarly` |
| `up` rewrote `retention`, and `init` gave an added node 1 h | Both keep a node's value, and give a new node the longest in the directory | `TestEditedRetentionIsKeptAndGivenToAnAddedNode` |

**Cost.** An expired generation stays in the record while one of its holders is silent. The first entry after a backward step waits for one more flush. `init` cannot see an edit that exists only on a node's machine.
