# LIVE-29: one channel that cannot be archived stops expiry on its replicas

**How it shows.** While one channel's uploads fail, its replicas keep the parts of every channel until their disks are 85% full, and drains wait. `TestChannelThatCannotBeArchivedKeepsNoOtherFromExpiring` is the expected failure.

**Cause.** A node has one cutoff, and a segment file has the parts of all channels.

**Still open.** Two designs were examined, and neither was built.

| Option | Why not |
|---|---|
| A cutoff for each stream in the state machine alone | The test would pass, but no disk space would be freed |
| Also compact each segment down to the held channels | Peers exchange one hold for the node, and a spare has parts before it has their catalog, so the holds need a new message and a rule for earlier releases. Expiry by age, the end of a generation, deleted channels and drains all read the same cutoff. A mistake in any of them deletes parts that the archive lacks, and no time was left for an independent test |
