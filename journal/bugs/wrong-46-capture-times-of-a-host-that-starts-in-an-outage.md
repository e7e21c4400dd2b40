# WRONG-46: a host that starts in an outage gets late capture times

**Found by** the core tester, a model, in a random soak. After a restart of all replicas, a range lacked two acknowledged audio frames from 100 to 125 ms before its `to`. The whole recording had them.

**Wrong guess.** The export of a range was suspected first. In a simulation of the same log, every range had its frames. The frames' stored capture times were late, and so after `to`.

**Cause.** A publisher fixes its session from the first clock sample with a round trip of up to 500 ms. Later samples correct later frames, but all earlier ones keep the first error. A starting node holds the first ping until it knows cluster time, so that sample is late by half of the wait. A host that started during the outage has its whole backlog before that sample.

**Fix.** In the Go and the TypeScript publisher, one sample is enough only if its ping was sent within 1 s of the publisher's start. Otherwise the publisher pings again at once, and uses the better sample.

| Hosts that started while all regional nodes were down, on separate processes | Hosts | Errors over 100 ms | Largest error | Incomplete ranges |
|---|--:|--:|--:|--:|
| Before | 30 | 4 | 133 ms | 2 of 10 |
| After | 50 | 0 | under 1 ms | 0 of 10 |

Each row is one run on four cores of a busy machine, with the publisher printing its error.

| Option, not built | Why not |
|---|---|
| Always take two samples | Every show would start a round trip later |
| The node dates a held ping at the middle of its wait | It does not read the connection while it waits, so it does not know when a ping arrived |

**Cost.** A host whose first connection takes over 1 s starts one round trip later.

**Limits.** A host that connects within 1 s can still have an error of up to 250 ms in the frames of its first 1.5 s. Unequal delays of the two directions still give an error of half their difference.

**Tests.** `TestSessionOfAHostWithABacklogIgnoresAHeldPing`, and `publisher/test/cluster-clock.test.ts`.
