# A rolling restart of the controllers erased the timeline

**Found by** the operator tester, a model, with restarts that waited for `/readyz`.

**Cause.** A controller was ready a second before its first copy of the others' events.

**Fix.** It copies at once, and is ready when a copy has arrived or every other controller's call has failed.

**Cost.** Readiness takes one call longer, and up to 10 s if all others accept the call and none answers.

**Test.** `TestRollingRestartKeepsTheTimeline`.
