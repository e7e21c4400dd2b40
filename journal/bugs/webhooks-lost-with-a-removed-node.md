# A removal lost a deleted channel's webhooks

**Found by** the operator tester, a model. The receiver failed for 50 s while the three replicas were drained and removed.

**Cause.** A deleted channel's replicas never move, and `drained` ignored the outbox.

**Fix.** A node counts such channels in `unlisted_channel_count`, which delays `drained` and refuses its removal. That includes an ID that is in use again, which a verifying tester, a model, found missing.

**Cost.** A drain waits for up to five minutes while the receiver fails.

**Test.** `TestLoneReplicaReportsADeletionOnceAnotherReturns`.
