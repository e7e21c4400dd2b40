# WRONG-9: a quick reopening undid an end

**Found by** the API tester, a model. After `/end` and an immediate reopening, the show went on and took bids.

**Cause.** The origin polled `ended` every 100 ms, and a directory may skip a version of a record.

**Fix.** The record keeps the time of the last end. An origin ends a show whose session began before it, and every node refuses that session. A time in the future is ignored, so that a wrong clock refuses no later host.

**Cost.** The record has the new field `ended_at`. An end that was stamped by a cluster time far ahead ends the show that runs when that time is reached.

**Tests.** `TestEndHoldsAfterAnImmediateReopening`.
