# WRONG-47: a host that connected at once kept the error of its first clock sample

**Found by** the fixer of [WRONG-46](wrong-46-capture-times-of-a-host-that-starts-in-an-outage.md), a model, as the limit of that fix. A unit test reproduced it.

**Cause.** One sample was enough if its ping was sent within 1 s of the publisher's start. If a starting node held that ping for up to 500 ms, the first frames were late by half of the wait.

**Fix.** The Go and the TypeScript publisher always take a sample whose ping was sent after the first pong. Both thresholds are gone.

**Cost.** A host that writes before it is connected, and finds an origin already there, starts one round trip later. Without an origin, the second ping travels with the claim, which takes at least as long. This was not timed.

**Limit.** Unequal delays of the two directions still give an error of half their difference, which no exchange of timestamps can show.

**Tests.** `TestSessionOfAHostThatConnectsAtOnceIgnoresAHeldPing`, and `publisher/test/cluster-clock.test.ts`. The vectors in `clock.json` are regenerated.
