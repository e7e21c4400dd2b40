# SEC-16: a restore reopened ended and deleted channels

**Found by** a reviewer, a model. A restore read a regional directory that had the deletion, and still made the channel public and open.

**Cause.** It merged only withdrawals of viewers' access and replica sets.

**Fix.** It keeps an end. A deleted channel returns ended and private, with its key suspended even under `--keep-stream-keys`.

**Rejected.** Keeping the deletion, which the expected failure had asked for. A restore is the documented way to get recordings back after a mistaken deletion, and [LOSS-36](loss-36-restore-drops-generations.md) requires that with every directory present.

**Cost.** An operator reopens such a channel with one `PATCH`.

**Left.** Its unexpired tokens open its replays. Without a newer directory nothing knows of the deletion (`TestRestoreOpensNoChannelOfWhichNothingNewerIsKnown`).

**Test.** `TestRestoreOpensNoChannelThatARegionalDirectoryHasClosed`.
