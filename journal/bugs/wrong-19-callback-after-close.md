# WRONG-19: a callback ran after Close

**Found by** the hosts tester, a model, in up to 20 of 3,000 trials.

**Cause.** `WriteFrame` reports discards on its caller's goroutine, for which `Close` did not wait.

**Fix.** A worker, for which `Close` waits, reports those discards.

**Cost.** No callback may call `Close` itself. That already blocked in all other callbacks.

**Tests.** `TestCloseWaitsForACallbackOfWriteFrame`.
