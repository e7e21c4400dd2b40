# WRONG-3: a live show was reported as over

**Found by.** The edge, history and API testers, all models.

**Symptom.** At the start of a channel's next show, or at a cut-off edge, a playlist was the previous show's `ENDLIST` or answered 410.

**Cause.** A listed slot that ended a show answered requests at once, although a newer slot existed here or elsewhere.

**Fix.** Such a slot answers only while it is the newest. Unless the request has a position in that show, or its viewer is known to have stayed at this node, the origin must confirm that no show is live. Every 410 of a playlist needs that confirmation.

**Cost.** Those answers take a round trip to the replicas, and are 503 when none is reachable.

**Tests.** `TestNextShowIsNotAnsweredWithThePreviousEnd`, `TestOnlyAConfirmedEndIsReported`.
