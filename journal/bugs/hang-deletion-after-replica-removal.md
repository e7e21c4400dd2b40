# A repeated deletion answered 503 for ever

**Found by** the operator tester, a model. Two of the deleted channel's last replicas had been removed.

**Cause.** The request waited for a majority of those replicas.

**Fix.** Removed replicas are not asked, and a change is in force once every remaining replica has it. One that is cut off still counts together with a removed one, since it may not know of the removal.

**Test.** `TestDeletionCanBeRepeatedAfterTheRemovalOfItsReplicas`.
