# A cleanup of empty directories stopped the archiving of new channels

A regression of the fix of [LOSS-32](loss-32-unmounted-archive.md), in no release.

**Found by** the archive tester, a model. After `find ARCHIVE -type d -empty -delete`, a new channel's show was not archived in 60 s.

**Cause.** For a channel without a directory, the only sign of a mounted volume was `.staging/`, which is empty between writes.

**Fix.** A writer keeps the file `.staging/keep`, which has content. A directory with a show of any channel (`*/*/source`) also counts as mounted. The file alone would not do: 5237dcef wrote none, and a rule by age removes it. Accepting any entry would not do either, because a mount point can have unrelated files.

**Cost.** One more `stat` for each write, in place of a `MkdirAll`. While `.staging/` is missing, a request for a new channel lists directories until it finds a show. An archive from which a rule has removed every show and `.staging/` still looks unmounted.

**Tests.** `TestCleanupOfEmptyFilesAndDirectoriesKeepsTheArchiveMounted` and `TestDirectoryWithAShowAndNoStagingDirectoryIsMounted` fail without the fix. `TestDirectoryWithOnlyUnrelatedFilesIsNotMounted` keeps the protection.
