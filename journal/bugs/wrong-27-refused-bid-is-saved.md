# WRONG-27: bids got 409 or 429 and were saved

**Found by** the record tester and the follow-up tester, models. With 400 to 500 ms of added delay on the origin's links, about 95 of 770 bids that got 429 were in the recording. With a capped origin at a show's start, 2 to 19 bids with 409 were.

**Cause.** `callOrigin` calls the next replica while an earlier call is open, and returned the first answer. A deposed origin refused the bid while its successor saved it. A deposed origin also refused the repetition of a bid that its successor had saved.

**Fix.** A refusal is returned only after every call of the request has answered that it took nothing. An error, a timeout, or an origin that took the bid and then closed makes the answer 503. No bid is sent to a silent replica, so a lost site does not turn every refusal into 503. An origin refuses a client's own `id` only after it has saved an entry that it cut after the refusal: a follower's acknowledgement then proves that no later epoch existed.

The review proposed to accept a refusal if a majority knows no later epoch. That needs two more calls for each refused bid, on the links that a flood of bids already fills, and it leaves an open call free to reach a replica that is elected a moment later.

**Cost.** A 429, or a 409 during a show, waits for the next entry, as a 201 does. A refusal waits for a slow replica that was called. A replica that fails during the request gives 503. Replies have one more optional field. An origin of 5237dcef does not report a bid that it took before it closed.

**Tests.** `TestEventIsRefusedOnlyIfNoCallHasSavedIt` (300 seeds), `TestOriginThatSavesNothingRefusesNoRepeatableEvent`, `TestEventWithoutAShowIsRefusedWhileAReplicaIsDown`.
