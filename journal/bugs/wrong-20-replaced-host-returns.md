# WRONG-20: a replaced host was live again after two restarts

**Found by** a tester, a model. A host that was cut off when another replaced it was accepted again after two replicas had restarted.

**Cause.** An origin learns the current session from the end of its log, and a new generation's log is empty.

**Fix.** The replica that starts a generation copies the session of the last saved entry into the channel's record, or passes on the one that is there. An origin without a session compares with that. Reading the earlier generation at the election was rejected by reasoning: its replicas may be down, and the show would wait.

**Cost.** A new field, `previous_session`, in the registry's record of a replica set.

**Tests.** `TestGenerationsInheritTheLastSession`, `TestHostThatWasReplacedInAnEarlierGenerationIsRefused`.
