# LOSS-4: the proxy of `livedge up` applied one deletion twice

**Found by** the operator tester, a model.

**Symptom.** With two replicas paused, a node committed a deletion and answered 503. Another client created the ID again, and the proxy's second attempt deleted that channel.

**Cause.** The proxy repeated every request after a 503, although a 503 does not mean that nothing changed.

**Fix.** It repeats only reads, events, playback tokens and recording links. Not repeating anything else would fail the first change after each partition, so the proxy first finds a node that reaches the registry, with a read, and sends the change there once.

**Cost.** One more request for each change through the proxy. A token without the `cluster` scope cannot make that read, so its change may get a 503 from a cut-off node. The caller's repetition goes to the next node.

**Test.** `TestProxyRepeatsARequestOnlyIfItTakesEffectOnce`. Its case of a creation expected two attempts and now expects one, with the same answer. The tester's case passes.
