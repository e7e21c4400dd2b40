# LIVE-28: after a restore, one stopped regional node refuses bids with an `id`

**Found by** the operator tester, a model. The node had never held the channel, and bids got 503 for five minutes.

**Cause.** Restored replicas search every regional node, and the IDs of the last five minutes are in the generation that they search. A replica cannot tell its intact disk from a copy that predates a move to the stopped node.

**Why it is open.** Skipping the search could save a bid twice. Starting or removing the node ends it. A fix needs proof that a disk is not a copy. A file beside `parts` gives none, since a snapshot of the volume has it too. Nothing was built. Repeated IDs that a running replica has, and earlier recordings, are answered as for [HANG-18](hang-18-site-loss-and-restart.md#ranges-before-the-open-end).

**Test.** `TestRestoreOnIntactDisksNeedsNoUnrelatedNode`, an expected failure.
