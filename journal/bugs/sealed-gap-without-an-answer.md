# A gap in a sealed generation had no answer after a site loss

**Found by** the storage fixer, a model, from a tester's lead: healthy replicas, and reads that answer 503. A stream is sealed while one replica has an empty disk. All three become healthy, and another site is then lost. The read of a part that was never saved took 9 s and failed as unknown, which also fails a recording.

**Cause.** The replica with the empty disk calls such a slot lost, and the other calls it absent. The reader needed two equal answers.

**Fix.** Those two answers make the slot lost, so a recording has a gap there. The part's URL still answers 503, as it does with two empty disks, since no node can prove that it was never saved.

A first version also called a slot lost that the other replica had expired, which would give filler for expired media. A tester, a model, noticed that, and such a slot counts as removed.

**Tests.** `TestGapOfASealedGenerationHasAnAnswerAfterARepairAndASiteLoss`, `TestSlotThatOneReplicaHasLostAndOneHasExpiredIsRemoved`.
