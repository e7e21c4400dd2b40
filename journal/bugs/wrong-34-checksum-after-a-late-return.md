# WRONG-34: a recording's checksum changed after it was final

**Found by** the follow-up tester, a model.

**How it showed.** An origin and its hosts were lost, and the origin returned over 6 minutes later. 4 of 4 recordings gained 6 to 66 frames, and a checksum that had been kept for a dispute no longer matched.

**Cause.** A saved entry can name video that only the origin holds. That video becomes saved whenever the origin returns.

| Option | Verdict |
|---|---|
| Discard such parts after 6 minutes | It loses frames that cannot be replaced |
| Store the time at which a part was saved, and export by default as of 6 minutes | A change of the part log and the archive, on which all replicas must agree. The default file would lack saved frames |
| Answer 503 while a replica is silent | No recording for as long as a node is lost |
| Store each manifest that was given | A read becomes a replicated write |
| Name the absent parts in the manifest, and accept them as a parameter | Chosen: a file depends only on the parts that its export finds, so nothing is stored |

**Fix.** `recording.json` has `absent_parts`, and both recording routes take it and leave those parts out.

**Result.** In the tester's case with 25 s of downtime, all 4 checksums changed, and the parameter repeated all 4 earlier ones.

**Cost.** A field and a parameter. The file without the parameter still changes, so a checksum must be kept with that field. One from an earlier release has none, but the parts can be named by hand from its `parts`. A download that is resumed without `If-Range` across the node's return can still join two versions.

**Tests.** `TestAbsentPartsRepeatAnExportAfterTheyAreSaved` and `TestRecordingLeavesOutItsAbsentParts`.

**A second review.** It found no fix, and built none. The file of minute 6 lacks frames that exist only on the lost node. The default file of a later time can have them, lack them for ever, or have been unavailable. The second would keep the checksum, and needs a decision at minute 6 that all replicas share. The returning node cannot take it alone: its part may also have been saved by a follower that is lost by then.

`absent_parts` also ignored an audio part, which is in its entry's record. It now leaves that out (`TestExcludedAudioPartsAreAGap`).

## The first final export stores its version

The parameter left two faults. The same URL still changed. And the returning node's chunk log adds entries, which `absent_parts` could not name, so even a kept field did not always repeat the file.

**Fix.** The field also has the end of the log that the export read. The decision that all replicas must share is taken by the registry, and only when it matters: an export of a range that is over first asks the holders for unsaved media. If one does not answer, or a part is absent, it stores the field in the channel's record, and later exports of the same range use it. If a replica is still saving such media, the answer is provisional and nothing is stored, so frames that viewers saw are not left out just after an outage. `absent_parts=none` gives everything, and so does any other range.

The first version stored nothing for a range without `to`, so the tester's original case still failed. Such a range is now over once its last show has ended and its last frame is 6 minutes old. Its version holds until the log has another show or later frames.

| Option, rejected by reasoning | Why not |
|---|---|
| Store a version for each checksum, and look it up by a parameter | Both sides of a dispute would still get different files from one URL |
| One version for the whole channel | One request would take the returned frames out of every other range |
| Store every final export | The registry would grow with the reads |

**Cost.** One round trip to the replicas for each export of a range that is over, up to 1 s if one has just failed, and one registry write for each such range during a node's loss. A record grows by at most 32 KiB. A node of 5237dcef ignores the versions, drops them if it rewrites the record, and refuses a field with `end`. A restore has the versions of its backup, or of a newer regional directory.

**Tests.** `TestRecordingDoesNotChangeWhenALostNodeSuppliesAPart` is now a test on real processes. `TestAbsentPartsRepeatAnExportAfterTheyAreSaved` also adds entries.

## A restore dropped the versions after its backup

A restore that read a newer regional directory ignored its versions, so a final checksum changed. It now takes them. `TestRestoreTakesTheRecordingVersionsOfANewerDirectory` and `TestFinalRecordingSurvivesARestoreWithARegionalDirectory` both failed first.

**Left**, as expected failures: a restore without such a directory (`TestFinalRecordingSurvivesARestoreWithoutARegionalDirectory`), and the ranges beyond about 200 (`TestEachFinalRangeOfAnArchivedChannelGetsAStoredVersion`).

## A returning node saved archived frames again

The core tester, a model, found that a node which returns after `retention` changed a final checksum without any lost frame, and had `show.archived` posted again. Its chunk log still had frames whose entries had expired everywhere, so neither it nor the origin knew that they were saved.

A node now looks up such chunks in the archive before it offers them. If the archive cannot be read for 30 s after the node's start, it offers them anyway, since a duplicate is better than a loss. An origin that a host starts in those seconds can still fetch them. `TestReplicaThatReturnsAfterRetentionSavesNoArchivedFrameAgain` and `TestChunkIsSavedOnlyIfEachOfItsFramesCanBeRead`.

## Versions in the archive

**Fix.** With an archive, each stored version also gets a file there. The registry still decides, and drops its oldest version for a new one only once the archive has that. An export looks there if the record has other versions or the cluster was restored. A file's name has the cluster's ID, and a cluster reads only its own and its ancestors', so a test of a backup cannot change production's recordings.

**Cost.** Such an export makes two more calls to a replica, and is provisional while the archive cannot be read. A new version takes one write to the archive. Two calls are new, which earlier releases do not answer.

**Left.** Without an archive, the limit of about 200 within `retention` stays. So does a restore without a newer directory: the registry and the directories are then the only copies, and the restored disks are the same as if no export had happened. `TestFinalRecordingSurvivesARestoreWithoutARegionalDirectory` stays an expected failure.

**Tests.** `TestEveryFinalRangeOfAnArchivedChannelKeepsItsChecksum` and `TestFinalRecordingSurvivesARestoreWithAnArchive` on real processes, and `TestEachFinalRangeOfAnArchivedChannelGetsAStoredVersion`.

## A returning node during an outage of the archive

The node no longer offers chunks that it could not look up. It keeps them, so nothing is lost, and an origin accepts them at any age if only that wait has made them too old. Meanwhile their ranges are provisional, and a deletion of the channel stays pending. An origin that a host starts on an idle channel can still fetch them without a lookup. `TestReplicaThatReturnsDuringAnOutageOfTheArchiveSavesNoArchivedFrameAgain`.
