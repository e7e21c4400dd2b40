# LIVE-4: routes returned late, and a capped owner kept its site

**Found by.** The history tester, a model.

**Symptom.** Routes stayed on a detour for 25 s after a delay fault. A cap on one edge node's links took video from the other nodes of its site.

**Cause.** An idle link has one round-trip sample a second, so its smoothed value fell slowly and looked like a queue. A site left an owner only if that had a queue or lacked CPU.

**Fix.** A lower sample replaces a smoothed round trip whose last sample is 500 ms old.

A node whose owner has lacked a watched rendition for 2 s starts a trial at the next candidate, unless the plan caps that rendition or its own links shed video or have a queue.

**Alternatives and limits.** The owner cannot report the fault, because it cannot tell its own cap from one on the shared backhaul, where a second owner would add a second copy. A rule for the loss of all video failed the test: renditions that nobody demands are never shed.

**Cost.** Under a shared cap that leaves no queue, a node that owns no channel runs a trial every 2 to 16 s.

**Tests.** `TestRoundTripOfAnIdleLinkRecoversAfterADelay`, `TestSiteLeavesAnOwnerWhoseOwnLinksShedVideo`, `TestSiteKeepsItsOwnerUnderACapThatIsSharedOrPlanned`.
