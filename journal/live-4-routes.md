# LIVE-4: routes returned late, and a capped owner keeps its site

**Found by.** The history tester, a model.

**Symptom.** Routes stayed on a detour for 25 s after a delay fault. A cap on one edge node's links took video from the other nodes of its site.

**Cause.** An idle link has one round-trip sample a second, so its smoothed value fell slowly and looked like a queue. A site leaves an owner only if that has a queue or lacks CPU.

**Fix.** A lower sample replaces a smoothed round trip whose last sample is 500 ms old.

**Alternatives and limits.** **Still open:** the capped owner. Its site cannot tell that node's cap from one on the shared backhaul, where a second owner would add a second copy of the audio.

**Cost.** None measured.

**Tests.** `TestRoundTripOfAnIdleLinkRecoversAfterADelay`. `TestSiteLeavesAnOwnerWhoseOwnLinksShedVideo` is an expected failure.
