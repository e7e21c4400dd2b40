# LOSS-33: one replica's disk or settings decided for all three

**Found by** the archive and operations testers, both models. With a full disk, no `archive` or a short `retention` on the first replica, media expired unarchived or left the replay.

| Cause | Fix | Test |
|---|---|---|
| The first replica stayed the only uploader while it answered heartbeats | The next one uploads too when it reports no progress | `TestNoReplicaDecidesForTheOthers` |
| A failed checkpoint stopped the uploads, and a full disk saw no new entries | Uploads follow any advance, and a silent show is read from the other replicas | `TestArchiveKeepsUpWhileTheDiskOfTheCatalogerIsFull` |
| The cataloger dropped segments by its own settings | Replicas exchange them, and the longest retention counts | `TestShortRetentionOfOneReplicaDropsNoSegment` |
| `init` kept each `node.yaml` unread | It adds `archive`, `transcode_cores` and `--expose-admin`, or refuses by name. A new node gets the others' archive, and a moved one a free admin port | `TestLaterSettingIsAppliedAndAContradictedOneIsRefused`, `TestAddedNodeGetsTheArchiveOfTheOthers`, `TestMovedNodeGetsAFreeAdminPort` |
| An API node without `archive` omitted archived time from recordings (a lead of the review) | It asks the replicas | `TestNodeWithoutTheSettingLearnsOfTheArchiveFromAReplica` |

**Cost.** During an outage of the store, all three replicas retry. Without an archive, catalogs keep their segments until every replica is upgraded, and an API node asks each replica at most every 10 s, which can delay a recording by 0.5 s. `init` now needs `--expose-admin` on each run while the port is exposed.
