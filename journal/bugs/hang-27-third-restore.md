# HANG-27: a third restore stopped a channel

**Found by** the operations tester, a model. The host never went live, while every node was ready.

**Cause.** Each restore added its generation floor to a set's version. The disks had the sum of the earlier floors, which exceeded the backup's version plus the new floor, so they ignored the set.

**Fix.** The floor is the version's high bits. It rises with each restore, also without a regional directory, and exceeds the sums that 5237dcef wrote.

**Cost.** Restored versions are large numbers, below 2^53.

**Test.** `TestNoSequenceOfRestoresLosesAGeneration`.

## A new key did not reopen the channel

The tester's case failed again after [SEC-16](sec-16-restore-reopens-channels.md), with another cause: its channel returns from a deletion, and was therefore ended. The restore's report listed it among the channels whose hosts wait for a key, and the host with that key got `the channel has ended`. On 5237dcef the key sufficed.

**Fix.** The record marks an end that only a restore has set, and a different key undoes that end. The same key does not, so a script that sets the old keys again readmits no seller. The channel stays private, since a script that gives every channel a new key must not publish deleted replays.

**Cost.** One optional field, `ended_by_restore`.

**Test.** `TestDifferentStreamKeyReopensAChannelWhoseDeletionIsUndone`.
