# A backup on one member changed the addresses of a running cluster

**Found by** the operator tester, a model. One member started on a backup with an outdated `members.json`, and committed that file's addresses.

**Cause.** A member took the absence of `registry.log.source` alone for a restore.

**Fix.** It first asks the other members. If one continues its own log, or a quorum runs, the backup counts as an old disk.

**Cost.** A restore starts up to 3.5 s later while nodes are unreachable.

**Test.** `TestBackupOnOneMemberCommitsNoAddressOfItsMembersFile`. A verifying tester, a model, found that the first version overlooked members that had once been restored: `TestBackupOnOneMemberIsNoRestoreInAColdStartAfterARestore`.
