# LIVE-8: a repeat of a saved bid gets 503 after a cold start

**Found by** the operator tester, a model, on real processes. It saved a bid, killed the host and restarted every node. Each repeat of the bid then got 503 after 8 s, although every node was ready. That lasts until the host returns or `reconnect_window` ends. Without the restart, the repeat gets 201 with the first event. No bid is lost or saved twice.

**Cause.** The interrupted show is `reconnecting` and has no origin. `findEventOfEndedShow`, which answers on the other replicas, searches the saved events only in the state `ended`.

**Fix.** A replica searches them in both states. An event that it does not find waits for the host, as before.

**Test.** `TestRepeatedEventIsReturnedWhileAShowIsReconnectingAfterAColdStart`.
