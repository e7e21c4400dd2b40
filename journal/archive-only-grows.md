# The archive only grows

**Problem.** Testers lost archived media in seven ways (LOSS-31), and all had one cause: a conflict was answered by overwriting, on the assumption that the writer's log has all that any other writer's had. Five more finds came from one replica deciding for all three (LOSS-32 to LOSS-34, SEC-9).

**The guard came first.** `internal/node/shows/simulation_test.go` runs three real services in virtual time, over a model of the log and a store that decodes every write and fails if an item disappears. The real transport needs sockets, so the package now has interfaces for its peers and its log. The seed decides the faults, but not the order of goroutines.

| Test | Failing seeds of 100 with 5237dcef's logic | Of 700 with the fix |
|---|--:|--:|
| `TestArchiveHasEveryFrameAfterFaults` | 15 | 1, fixed since: an upload that ended after its takeover was not saved |
| `TestNoReplicaDecidesForTheOthers` | 36 | 0 |
| `TestRestoreKeepsWhatTheArchiveHas` | 87 | 0 |
| `TestTwoClustersShareAnArchive` | 85 | 0 |

The tests gained checks between the two columns. The final code passed 500 seeds of each, and 40 runs of the whole package.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Write `source/catalog.v1.json` first in each publication, and merge it on a conflict (the review's proposal) | Segments are written 10 to 30 s before a publication names them, and 5237dcef wrote no catalog for a running show. So it cannot protect the last segments before a loss, or repair old archives. Two logs that have both continued a show have no merge |
| Fence the store by `cluster_id` | A test of a backup has a higher ID than production, and would fence that |
| A restore always starts a new show | Shows continue through a restore today, and late frames would still join both logs in one segment |
| A claim file for each segment, with its input slots | One more write for each segment, and the claim of a crashed writer names slots that exist nowhere |
| **Compare content** | Chosen. It needs no new file and no trust in the other writer, and the usual path, a segment that does not exist, costs what it did |

- The source files have every entry, so they are a second copy of the log. A catalog takes from them what its log lacks. The same step restores a running show and repairs a truncated one.
- If neither side is a superset, the writer splits its show there and continues under a new ID. That ends every conflict without a loss, at the price of a second show.
- Since any writer is safe, any replica may upload. Standbys ask the cataloger for progress every 10 s. Inferring it from checkpoints was rejected: a stalled cataloger adopts its helper's catalog, and then looks healthy.
- The marker of a mounted directory is `.staging/`, which every release has left there, so no archive needs a migration. A cleanup can remove it while it is empty, so it now has a file, and any show counts too ([the regression](bugs/loss-32-cleanup-removes-staging.md)).

## Wrong guesses

The simulation found the first five, and real clusters the last two.

1. A replica that helped stopped as soon as its memory had no work, before its checkpoint, so the cataloger never learned that the show was complete.
2. "Not stalled" was taken for progress, but a cataloger that was away for all of a deleted channel's life knows of no work.
3. One cluster added bids to a segment that the other had written as a gap. The files were supersets, but the other's `show.json` never named the bids. A publication now compares events by segment, and splits too.
4. A closed show read the other cluster's timeline, which skipped its own later entries. The file now keeps both versions.
5. A cataloger that returned after the others had expired a show's end scanned its old catalog. Scans now confirm the log's end.
6. The model's full disk refused only catalogs. A real one takes no entries either, so the cataloger saw nothing for 35 s, and the others' small disks evicted 2 s of media (3 of 3 runs). The model now has that, and a cataloger reads a silent running show from the other replicas.
7. The scan after the log's end followed a running show for ever: each answer named the show's end, and the next call found it longer. In a soak, over ten range requests timed out after 25 s. The scan now ends at the latest show.

## Cost

These are counted from the code, not timed.

- A segment that exists is downloaded and compared before it is replaced or skipped: after a failover, for late frames and after a restore.
- A show has about 16 more small requests: at its first publication, its completion and two verifications. Each show of an earlier release is verified once, with 5 reads.
- A standby makes two small calls every 10 s for each channel with unarchived media.
- A recording whose range reaches the log's end makes one more call, which confirms that end.
- New fields are optional. Nodes of 5237dcef overwrite until they are upgraded, which the verification 7 minutes after a show repairs.

## What remains

- A show that was still running at a loss comes back only if the backup has its catalog or its first entry. Otherwise its files stay in the archive, and no list names them.
- A directory that is not mounted at the cluster's very first write cannot be told from a new one.
- Replicas with different values of `reconnect_window` can divide one log differently. The archive then keeps both versions.
