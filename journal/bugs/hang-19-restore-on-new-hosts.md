# HANG-19: a restore on other hosts never completed

**Found by** the operator tester, a model. It was a regression against the last release.

**Cause.** Recovery applied the restored log's membership, with the lost hosts' addresses, over the members file. The members did not find each other, and a change of address needs a quorum.

**Fix.** Until a restore is committed, a member takes the address of each moved node from its members file. It commits those addresses as soon as there is a leader.

**Test.** `TestRestoreOnOtherHostsTakesTheirAddresses`.

**A regression.** The core checking tester, a model, put a backup on one member of a running registry, which then reverted a later change of address. A membership that is newer than the backup now stays (`TestBackupOnOneMemberRevertsNoAddress`).
