# Lost hosts that returned after a restore spread their old directory

**Found by** a verifying tester, a model. Live nodes adopted it, so a private channel was served without a token. It was a regression of the fix for moved hosts (HANG-4).

**Cause.** A hello's address won if its membership had a higher revision, and a restore lowers the revisions.

**Fix.** Each restore commits a random ID in the membership, and revisions are compared only under one ID. Only a node whose directory is stale takes an address from a hello. [LOSS-20](loss-20-lost-hosts-after-a-restore.md) has the cases that this left.

**Cost.** One field in the membership and in the hello.

**Test.** `TestOnlyAStaleNodeTakesAnAddressFromItsOwnRestore` and `TestEachRestoreHasItsOwnID`.
