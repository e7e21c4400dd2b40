# WRONG-2: a bid got 409 and was saved

**Found by** the history tester, a model, when a show started while one link was slow or lossy.

**Cause.** Two replicas had no entry of the show yet, so the API answered 409. Its call to the origin arrived later, and the origin took the event, because the show's first frame was captured before the request.

**Fix.** Origin and followers now use the same start of a show: the save of its first entry. A majority that says "no show" has a replica of that save, so the request arrived before it, and the origin refuses it too. Answering 503 while any call is open was rejected: a channel without a show would then give no 409 while a site is down.

**Cost.** A bid between a show's first frame and its first saved entry, about 250 ms, gets 409.

**A regression.** The core checking tester, a model, found that the origin of a new generation on an empty disk refused the waiting bids of a show that it continued. For a generation's first show, the earlier entries now decide (`TestOriginWithoutNotificationsSavesTheEventsOfAShowThatItContinues`).

The same tester still saw one 409 in about one of six such restarts, also before this fix. That origin dated the show from its first resent frame, and refused a bid from just before it. The earlier entries now decide that too, and the same test covers it.

**Left.** An origin that takes over knows only when the first entry was cut. An origin also takes a bid for the next show while the end of the previous one is unsaved. The first was later reproduced, and [WRONG-27](wrong-27-refused-bid-is-saved.md) fixes both.

**Test.** `TestRefusedEventIsNotSavedInAShowThatWasCapturedEarlier`.
