# HANG-1: a large registry log prevented every start

Found by the links, storage and operator testers, all models. After 800 reservations, no member finished its recovery.

**Cause.** The log was compacted by entry count only, and travelled as one message of at most 64 MiB within 3 s. Snapshots and whole directories were single messages too.

**Fix.** `transport.Download` reads a response in chunks, each with its own timeout. Recovery, snapshots, polls and registry calls use it, and recovery gets only the entries that it lacks. The log is also compacted by size. An oversized call fails with its cause.

**Cost.** A response over 64 KiB takes more round trips. A member of the previous release that falls behind an upgraded leader's snapshot catches up only when it restarts. Tombstones still use memory.

**Tests.** `TestLogThatExceedsAMessageIsRecoveredAndCompacted`, `TestDownloadReturnsResponsesOfAnySize`, `TestOversizedCallFailsWithItsCause`.

**A regression of this fix.** The core tester, a model, found that a member behind a snapshot never caught up at 8 Mbit/s or less. The leader reported the snapshot as delivered once it had sent the offer, and then probed with up to 256 KiB of entries at each heartbeat, ahead of the snapshot's chunks. It now reports a failure, so Raft repeats only the offer. Test: `TestLeaderSendsNoEntriesDuringASnapshotDownload`.
