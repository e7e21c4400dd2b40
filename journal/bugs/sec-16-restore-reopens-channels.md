# SEC-16: a restore reopened ended and deleted channels

**Found by** a reviewer, a model. A restore read a regional directory that had the deletion, and still made the channel public and open.

**Cause.** It merged only withdrawals of viewers' access and replica sets.

**Fix.** It keeps an end. A deleted channel returns ended and private, with its key suspended even under `--keep-stream-keys`.

**Rejected.** Keeping the deletion, which the expected failure had asked for. A restore is the documented way to get recordings back after a mistaken deletion, and [LOSS-36](loss-36-restore-drops-generations.md) requires that with every directory present.

**Cost.** An operator reopens such a channel with one `PATCH`, or with [a different stream key](hang-27-third-restore.md#a-new-key-did-not-reopen-the-channel).

**Test.** `TestRestoreOpensNoChannelThatARegionalDirectoryHasClosed`.

## Without a regional directory

Nothing then knows of an end, a deletion, a change to private or a revoked subject. Stream keys were already suspended for that reason, and viewers' access now is too: every channel is private, and refuses the tokens from before the restore.

| Option | Result |
|---|---|
| Private until a `PATCH` | Rejected: the documented procedure would leave every public channel closed |
| **Private until the channel gets its stream key, or a `PATCH`** | That step is in the procedure, and an operator omits it for a channel that was deleted |
| Compare a token's time with the restore's | Only for self-signed tokens. The restoring machine's clock could be ahead of cluster time, so the API's tokens name their cluster ID |

A channel that returns from a deletion refuses earlier tokens also with a directory.

**Cost.** After such a restore, a public channel's replays answer 401 until it has a key, and viewers of private channels need new tokens. `--keep-stream-keys` suspends neither. Tokens of a restored cluster have one more claim.

**Tests.** `TestRestoreOpensNoChannelOfWhichNothingNewerIsKnown`, which was the expected failure, `TestChannelThatReturnsFromItsDeletionRefusesEarlierTokens`, and `TestBackupOfARunningClusterRestores` on real processes. `TestBackupOfEachReleaseRestoresWhole` now expects the suspension.

**No fix.**

- An API token that was revoked after the last copy of the state directory. The command has the same inputs with and without that revocation, and the token is the operator's only credential. Replacing it at each restore would lock out every backend and each host whose copy the procedure leaves alone.
- A self-signed token without `iat` has no age. Refusing it would refuse that signer's new tokens for good.
- A lost host that boots has no link to the restored cluster, and cannot tell that from a partition, in which it must serve.

**A regression, found by a tester, a model.** A restore from a regional directory, which the manual recommends, suspended viewers too, because only other directories counted as evidence. The backup now counts if it is one, as it would with `--regional-directory`. An old copy of a directory therefore reopens what was closed since. Test: `TestRestoreFromARegionalDirectoryKeepsViewersAccess`.
