# WRONG-2: the last bids of a stalled show got one time

**Found by** the history tester, a model. When a show ended within 2 s of an uplink stall, all bids of that time had the same `time`, up to 1.5 s before they were sent.

**Cause.** Hold entries start only after 2 s. The closing entry took every waiting event, and limited its time to the entry's end.

**Fix.** Hold entries cover the time up to the last waiting event before the show ends.

**Cost.** Such a show ends with that much slate and silence.

**Test.** `TestEventsBeforeTheEndOfAStalledShowKeepTheirTimes`.
