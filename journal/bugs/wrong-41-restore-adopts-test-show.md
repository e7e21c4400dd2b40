# WRONG-41: a restore adopted the show of an earlier test of a backup

**Found by** the archive tester, a model. A test of a backup shared production's archive and ran a show. After production's own restore, `/shows` listed that show as the newest, and `recording.json` had its bids and media.

**Cause.** `isOwnGeneration` accepted every generation below the restore's floor. The test's floor is below that of a later restore.

**Fix.** `livedge restore` computes a lineage: one range of generations for each cluster that the backup, a regional directory or `members.json` describes, plus their own lineages. It is in the registry setting `lineage`, and in `last_restore` of `members.json`. Below the floor, a catalog takes only those generations.

A cluster's range starts at its floor. Every restore of that cluster has a floor at least 18,432 higher, so the range ends there, or 9,216 after the highest known generation if that is later. A cluster that 5237dcef restored has no lineage, and keeps all generations below its floor.

| Option | Result |
|---|---|
| Only the generations that the record names | Rejected on paper: omits the archived shows of generations after the backup, which is WRONG-26 |
| Compare the show's time with the backup's | Rejected on paper: a test and production both run after the backup |
| Write the cluster ID into the list of shows and each source file, and keep the ancestors' IDs | Not built. It is exact, and would close the first two cases below. It changes the source format, and files of 5237dcef would still need the ranges |
| **Ranges of generations** | Chosen. It changes no file of the archive, and also covers tests that 5237dcef ran |

**Cost.** One optional setting and one optional field. The shows of an earlier real restore are no longer listed if the backup, the regional directories and `members.json` are all from before it: the command then has the same inputs as after a test. Nor are shows more than 9,216 generations after the highest known one, once that is also 18,432 above the floor. Their files stay.

**Tests.** `TestRestoreTakesNothingOfAnEarlierTestOfABackup` fails without the fix, with a backup between shows and in a show. `TestLineageHasEachOwnGenerationAndNoneOfATestOfABackup` draws sequences of backups, tests and restores. Two more tests in that file cover repeated restores of one backup and the restores of earlier releases.

## A test of a backup from before the previous restore

The ranges failed if a test's floor lay within production's range: its backup predated production's last restore, or production's highest generation had risen by over 9,216.

**Fix.** Each entry of a restored cluster has the cluster ID in its origin state, a show has that of its last entry, and a restore records the IDs of its ancestors. The ranges remain for entries without an ID.

| Option | Result |
|---|---|
| One file in the archive with each restored cluster's floor | Rejected on paper: ambiguous where two clusters' generations interleave |
| A claim in the archive for each channel and generation | Rejected on paper: three more store requests, and ambiguous if both clusters use one generation |
| **The ID in each entry** | Exact for lists and source files alike. The archive gets no new file, and edges do not get the origin state |

**Cost.** 9 bytes in each saved entry of a restored cluster, and none in the original one. A catalog that has already adopted a show keeps it, and a test that an earlier release ran is still told by its generations.

**Tests.** `TestRestoreTakesNothingOfATestOfABackupFromBeforeThePreviousRestore` fails in both cases with the floor 26,000 if the entries lack the ID. `TestLineageOmitsATestWhoseFloorIsNearThatOfAnEarlierRestore` was the expected failure. It asked the ranges, and now asks the rule that the nodes use.

## A test that an earlier release ran

Its entries have no cluster ID, and were taken for production's if their generation lay in one of the ranges.

**Fix.** A cluster that this release has restored runs this release, so its entries have an ID. The first range has all others, because a restore by 5237dcef claims every generation below its floor. An entry without an ID must now be in that range, or in a generation that the channel's record lists.

**Cost.** If nodes of 5237dcef run in a cluster that this release has restored, against the procedure, a later restore does not list their shows of generations that no record names. Their files stay.

**No fix.** If 5237dcef restored production too, neither cluster's entries have an ID, and both can have any generation of the range. The same holds for a test whose floor is in the original cluster's range. `TestRestoreTakesNothingOfAnEarlierReleasesTestInTheRangeOfAnEarlierRelease` is the expected failure.

**Test.** `TestRestoreTakesNothingOfAnEarlierReleasesTestOfABackupFromBeforeThePreviousRestore`, which was the expected failure.
