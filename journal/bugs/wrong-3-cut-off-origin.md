# WRONG-3: a cut-off origin confirmed the end of a show

**Found by** the clients tester, a model. For 2 s after a partition, edges beside the old origin answered `ENDLIST` and 410 while the next show was live elsewhere.

**Cause.** An origin whose show has ended writes nothing, so it does not notice that it has been replaced. Its answer alone counted.

**Fix.** The state `ended`, and the refusal of an event for it, need a majority of the replicas.

**Cost.** One more call, and 503 while two replicas cannot answer.

**Test.** `TestOriginAloneCannotConfirmTheEndOfAShow`.
