# LOSS-32: an archive directory that was not mounted took a show

**Found by** the archive and operations testers, both models. The show went to the mount point, was reported archived and expired.

**Cause.** A write created every missing directory.

**Fix.** Once the cluster has written to the archive, requests fail while the directory has none of `.staging/`, the channel's directory and [another channel's show](loss-32-cleanup-removes-staging.md). A node knows of that use from `data_dir/shows/archive`, from its peers or from a catalog with uploads. A changed URL names a new archive.

**Cost.** One `stat` for each write. An operator who empties the directory on purpose must create `.staging/`, as the error says.

**Test.** `TestArchiveDirectoryThatIsNotMountedTakesNoFile`.
