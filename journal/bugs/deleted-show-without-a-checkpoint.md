# A deleted channel's show was never archived if no disk had its catalog

**Found by** the operator tester, a model, once, on saturated cores. A channel was deleted 9 s into its show and created again, and all regional nodes were killed 5 s later. The show, with 497 acknowledged audio frames, never reached the archive.

On idle cores the end of a show is saved in a catalog within 2 s, and the tester's script did not repeat the loss, also with shows of 3 s. The simulation of `internal/node/shows` repeats it whenever the nodes stop before that checkpoint.

**Causes.**
- A starting node found such a channel only by its tombstone, which the next channel with the ID replaces.
- It looked only for the first entry of the channel's first generation. A channel whose show was in a later one was lost even with its tombstone.

**Fix.** A starting node goes through the streams on its disk, and gives each that precedes the record's last deletion to its channel. The record's histories name the channels with several generations. The first entry of any generation counts as work.

A catalog file at a show's first entry was rejected. It would narrow the window and not close it.

**Cost.** The record has the replicas of only the last deleted channel with one generation. A node that finds an earlier one assumes those replicas and itself, so `show.archived` can be posted more than once.

**Test.** `TestShowWithoutACheckpointIsArchivedAfterADeletionAndAPowerLoss`.
