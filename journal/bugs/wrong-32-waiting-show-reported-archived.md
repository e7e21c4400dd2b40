# WRONG-32: a show that waited for its host was reported archived

**Found by** the operations tester, a model. After all nodes were stopped for 45 s, `show.archived` came 1 s after the start, and the show then continued.

**Cause.** The cataloger counted the downtime toward `reconnect_window`. The show's state did not.

**Fix.** The window also counts from the node's start, and from the closing of the generation.

**Cost.** A show whose host never returns is complete up to 35 s later after a restart.

**Test.** `TestShowThatWaitsForItsHostAfterAnOutageIsNotReportedComplete`.
