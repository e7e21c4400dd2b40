# An archive that is enabled later gets the shows of deleted channels

The operator tester, a model, saw that enabling the archive copies the shows of channels that were deleted within `retention`, and posts `show.archived` for them.

No promise excludes that: a deletion makes recordings unreadable through livedge, and the archive catches up with deleted channels. A tombstone does not record whether the cluster had an archive. A guess from one node's setting would lose the show of a channel that is deleted during the rolling restart that enables the archive, or on a node that lacks the setting. A loss is worse than a file that the operator can remove, so the behaviour stays, and the reference states it.
