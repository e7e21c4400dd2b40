# LOSS-43: an unlisted running show, and a mount point at the first write

**Found by** the fixer of the archive, a model, as the limits of its fixes.

## A show that ran when its cluster was lost was not listed

**Cause.** A restored catalog reads the archive's list of complete shows, and a store cannot be listed. Without a backup of its catalog or first entry, nothing named a running show.

**Fix.** The first publication of a running show stores its catalog so far, and adds its ID to a list of started shows. Recovery takes each such show that it does not know as if the backup had had that catalog, and continues it from the source files.

| Option | Why not |
|---|---|
| Put the running show into the list of complete ones | A node of 5237dcef would take it for complete |
| One file with the catalogs of all unfinished shows | It would shrink, and the simulated store rejects every write that removes an item |

**Cost.** Five more small requests for each show, and one more read for each channel after a restore. Shows that 5237dcef had started get the files only if an upgraded node publishes them.

**Test.** `TestRestoreListsTheRunningShowThatItsBackupLacks`, with 200 seeds once.

## A directory that was not mounted at the first write looked new

**Cause.** An empty mount point and a new volume are the same to one node.

**Fix.** They differ for two nodes. Until the archive is known to be in use, a node creates a file with a random name, and writes only if another regional node sees it. The probe is not the marker in `.staging/`, which would make the mount point look used later.

**Cost.** The first write waits for a second regional node. Nodes that all run on one machine share their mount point too, so they cannot tell. Neither can a node whose peers are all of 5237dcef or have another archive.

**Test.** `TestArchiveDirectoryThatIsNotMountedAtTheFirstWriteTakesNoFile`. `TestArchiveDirectoryThatIsNotMountedTakesNoFile` now starts a second node before its first write, with the same assertions.
