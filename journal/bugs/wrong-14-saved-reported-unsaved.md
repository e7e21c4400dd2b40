# WRONG-14: recorded frames were reported as not saved

**Found by** the leads tester, a model. After a 75 s outage, the last part before it was in the recording and had `Saved: false`.

**Cause.** Its acknowledgement was lost in the outage. A new origin's tail began at the first hold entry, just after that part, and a running origin forgot acknowledgements after a minute.

**Fix.** The tail includes 30 s before the first unsaved slot. Acknowledgements expire only while the host is heard.

**Cost.** A new origin reads up to 150 more records.

**Tests.** `TestAcknowledgementsAreRepeatedAfterALongOutage`. The longer tail was checked only on a running cluster.
