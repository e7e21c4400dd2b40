# LIVE-8 (K27): an event with a new ID gets 503 after two replicas are lost

**Found by** the API tester, a model. The show was live in a new generation, and a bid with a new `id` got 503.

**Cause.** The origin checks an ID against the last five minutes of the log. With one replica silent and one restarted, the earlier generation cannot be scanned. [HANG-18](hang-18-site-loss-and-restart.md) explains why the remaining replicas cannot prove that the ID is unused.

**Test.** `TestUnknownEventIDIsRefusedAfterTwoReplicaLossesUntilTheSilentOneReturns`. It was an expected failure that demanded a 201, which the next paragraph rules out.

**Why no store of IDs can fix it.** A bid must get 201 while one of three sites is unreachable, so only two sites can have its ID. If one of them is then silent and the other returns on an old disk, the running nodes are in the same state as if the bid had never been sent. Saving a new ID in one history saves a repeated one twice in the other.

| Other option, rejected by reasoning | Why not |
|---|---|
| Save the event, and remove the earlier copy once it can be read | One bid would have had two confirmed times and numbers |
| Trust a time in the ID, as in a UUIDv7 | A caller's fast clock would save a bid twice |
| Let the caller declare a first attempt | A request without an `id` already does that, and is saved |

The 503 is now part of the [fault model](../../docs/guarantees.md#event-ids).

## Repeated IDs

A repeat of a bid that a running replica has also got 503, because the whole scan failed. It now gets the saved event from the entries before the open end, after the 3 s in which the origin waits for the silent replica. `TestRepeatedEventIsReturnedAfterTwoReplicaLosses`.

Saving an unknown ID and marking it as unchecked was rejected: a bid could be confirmed at two times, which is a wrong answer within the fault model in exchange for a 503.
