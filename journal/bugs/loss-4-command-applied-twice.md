# LOSS-4: a retried registry command was applied again

Found by the storage tester, a model. One DELETE whose response was lost also deleted the channel that was created again meanwhile.

**Cause.** The retry failed its comparison, which looked like a conflict, so the client built the change again on the newer record.

**Fix.** Each request has an ID, and members remember the last 65,536 that took effect. The client builds again only after a definite conflict. It returns the record that it committed instead of the newest.

**Cost.** A retry that reaches a member whose history is too short gets 503. Log entries have one more field.

**Tests.** `TestChangeWhoseResponseIsLostTakesEffectOnce`.
