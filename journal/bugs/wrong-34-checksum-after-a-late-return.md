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

**Still open.** A second review found no fix, and built none. The file of minute 6 lacks frames that exist only on the lost node. The default file of a later time can have them, lack them for ever, or have been unavailable. The second would keep the checksum, and needs a decision at minute 6 that all replicas share. The returning node cannot take it alone: its part may also have been saved by a follower that is lost by then.

`absent_parts` also ignored an audio part, which is in its entry's record. It now leaves that out (`TestExcludedAudioPartsAreAGap`).
