# SEC-18: a deleted channel's host published into its successor

**Found by** the operator tester and the core tester, models. A host was offline while its channel was deleted and created again with the same stream key. On its return, its session continued in the new channel, with the backlog from before the deletion.

**Cause.** A session is refused if it started before the record's `EndedAt`. A creation began a record without one.

**Fix.** The new record has the time of the deletion as `EndedAt`. That also applies to a replaced host's backlog, an encoder that stayed connected to a node that missed the tombstone, and delayed events. Nodes of earlier releases enforce it too.

**Cost.** The host gets "the channel has ended", and must start a new session.

**Test.** `TestOfflineHostOfADeletedChannelSendsNothingToItsSuccessor`, on real processes. Without the fix the host still published after a minute.
