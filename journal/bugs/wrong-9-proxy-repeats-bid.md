# WRONG-9: the proxy of `up` saved one bid twice

**Found by** the API tester, a model. One `POST` without an `id`, during a partition of the node behind the proxy, saved two events.

**Cause.** The proxy repeated any request after a 503, and each node chose another ID. The same repetition could answer 409 or 404 for a change that the first attempt had applied.

**Fix.** A 503 with an ID that the node chose goes to the caller, whose repetition reaches the next node. For other changes, the 503 stands unless a repetition succeeds.

**Test.** `TestProxyRepeatsARequestOnlyIfItTakesEffectOnce`.
