# SEC-19: after a restore, a token opened another channel with its ID

**Found by** the operator tester, a model. A channel was created and deleted after the backup. After the restore, its token opened a new private channel with that ID. The token of a dropped successor also opened the channel that had returned from its deletion.

**Cause.** Only a record's `LastDeletion` voided tokens, and a restore built records only for the channels of the backup.

**Fix.** A record can name the least cluster ID of its tokens. A creation sets it, so no directory is needed, and so does a restore for a channel that returns. The restore also keeps the deletions that a regional directory has, for self-signed tokens without a time. Giving the returned channel a `LastDeletion` was rejected on paper: replicas would take its own generations for deleted.

**Cost.** A dropped channel that is created again needs new tokens.

**Tests.** `TestBackupOfARunningClusterRestores`, `TestRestoreKeepsTheDeletionsOfIDsWithoutAChannel` and `TestChannelThatReturnsFromItsDeletionRefusesEarlierTokens`.

**A regression, found by a tester, a model.** During the upgrade of a restored cluster, an API node of 5237dcef signed tokens without a cluster ID, and upgraded edges refused them for a new channel. Such a token is now compared by its time, so an error of the restoring machine's clock moves that limit. Test: `TestTokenWithoutAClusterIDIsValidIfItFollowsTheRestore`.
