# HANG-12: a drain without a spare blocked another drain

**Found by** the storage and operator testers, both models. A node that had a spare was not drained after 60 s while another draining node had none.

**Cause.** A replica planned the replacement of its first draining peer only. Replacements without a spare also used up the node's rate limit.

**Fix.** The machine lists every candidate, and the service takes the first that has a spare. Only those count towards the limit. It has no cost.

**Test.** `TestEveryDrainingPeerIsPlannedForReplacement`.
