# A lost node's spare expired the media that waited for the archive

**Cause.** A node's hold came from its own show catalogs. A spare gets a channel's catalog only after the set is committed, and an empty disk after its start. Repair copies the newest parts first, so the next expiry raised the stream's floor past the first held part, and nothing older was copied. Each loss gave up one copy.

**Fix.** Every second, a node asks the nodes that have sent it replication messages for their own holds, and keeps what the earliest one keeps. It expires nothing while such a node is heard and has not answered.

The node's cutoff can now fall, which [the earlier entry](drain-drops-media-held-for-the-archive.md) had rejected. Reading each use showed that was wrong: only a stream's floor must never fall, and it does not. A full disk's cutoff is kept apart, so that a hold cannot undo it.

| Option, rejected by reasoning | Why not |
|---|---|
| Send the catalog to a proposed replica | It races with the first copied part, and does not cover an old disk |
| Expire nothing during any repair | A repair can wait for a removed disk for days |
| A hold for each channel and caller | The answer may predate the replacement, so it needs the directory's revision too |

**Cost.** One channel that cannot be archived holds back expiry on the peers of its replicas too. A drain still waits for the archive, because a spare may have no room.

**Tests.** `TestSpareOfALostNodeKeepsThePartsThatWaitForTheArchive`, `TestPeerHoldLowersTheCutoffButNotBelowEvictedParts`.
