# WRONG-32: a restart of the replicas posted no `channel.reconnecting`

**Found by** the auction tester, a model. The three replicas were killed and restarted, and the encoder returned at once. Viewers held for up to 4 s, and the shop got `channel.live` twice.

**Cause.** Only a check once a second reported the interruption, and the host's new generation came first.

**Fix.** The origin that saves a generation's first entry reports the interruption before that entry's state, if its outbox has the show as live or degraded.

The check itself could have reported it later, from the saved entries. That is more exact, but `reconnecting` would arrive after `live`, and an auction's clock would stay stopped.

**Left.** An origin whose outbox was lost reports nothing. One whose outbox has missed the end of the previous show reports an interruption that was none, directly before `live`.

**Test.** `TestNewGenerationReportsTheInterruptionBeforeTheShowResumes` failed in 6 of 6 runs before.
