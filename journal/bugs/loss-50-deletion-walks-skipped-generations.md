# LOSS-50: a channel that was deleted after a restore lost its last show

**Found by** the tester of the archive fixes, a model. The store was down at a restore, a show ran, its channel was deleted, and the store returned. The show was never archived. With a working store, a channel that was deleted within seconds of its first show stayed `repairing` for minutes, and delayed other deleted channels. That second form came with the fix of LOSS-49.

**Cause.** A restore skips 18,432 generations or more. A replica knew only the last generation of a deleted channel, so three loops tried every number from the catalog's position up to it. `addNextRecords` made a call for each, reached `stepTimeout`, and started again. `importUncatalogedSlots` sent 256 entries' hashes for each generation and peer. `hasDeletedEntries` looked up each in the store's index.

**Fix.** A replica's copy of the channel's record also lists the earlier generations, and the three loops step through that list with `findNextGenerationStart`. A search of the repository found no other loop over a range of generations.

| Option | Why not |
|---|---|
| Read the directory's histories each time | The directory keeps those of only the last 4 deleted channels with an ID |
| Ask the peers for their stored streams | It needs another call, which a node of release 5237dcef does not answer |
| Save the position of the search between steps | The search would still make 18,432 calls |

**Cost.** One optional field, `earlier_generations`, in the catalog file's record and in the messages that exchange catalogs. Release 5237dcef has no such record.

**Result.** In the tester's case, both forms now archive every frame, and no channel is `repairing` after 8 s.

**Test.** `TestShowsOfAChannelThatIsDeletedAfterARestoreAreArchived` (seeded). Without the fix, 12 of 12 seeds fail.
