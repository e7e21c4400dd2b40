# HANG-10: `index.m3u8` was never answered

**Found by.** The edge tester, a model.

**Symptom.** With keyframes 10 s apart, 3 of 24 lone joins of a segment reader had no response.

**Cause.** The request may wait 12 s, but its channel was retired after 8 s, which woke nobody.

**Fix.** A waiting join keeps its channel subscribed, and retiring a channel wakes its requests.

**Cost.** None.

**Tests.** `TestWaitingJoinKeepsItsChannelSubscribed`.
