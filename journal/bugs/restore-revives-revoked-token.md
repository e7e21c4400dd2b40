# A restore brought back a revoked API token

**Found by** the operator tester, a model. A host that was rebuilt from a backed-up directory of `init` accepted a token that had been rotated out.

**Cause.** Only the files on the hosts knew of a rotation.

**Fix.** Each registry member stores the fingerprints of tokens and playback keys that leave its files in the setting `revoked-secrets`. The restore refuses a directory that has one, by the newest copy of the registry that it reads. The report names the files.

**Limits.** Without a copy from after the rotation, nothing can know of it. Rotations before the upgrade, those while all members are stopped, and those of the authority are not recorded.

**Cost.** One registry change for each member and rotation.

**Tests.** `TestRegistryRecordsARevokedSecretUntilItReturns`, `TestStateDirectoryWithARevokedSecretIsRefused`.
