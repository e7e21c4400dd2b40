# LIVE-6: players stayed on a late rendition, and kept their reserve

**Found by.** `random-faults.yaml` with seed 6, and a model's comparison of the documents.

**Symptom.** An LL-HLS viewer had no video for as long as its edge's upstream path was lossy. After a slow last mile recovered, players kept a delay of 1.38 s for 20 s, against the promised 5 s.

**Cause.** The top rendition's large keyframes reached the edge too late, so it gave only slates, but it stayed available. The reserve lasted as long as the ladder's memory of a constrained link.

**Fix.** Both players step down when the slate replaces a keyframe of the host. The reserve ends 1.5 s after the link has spare capacity again.

The first version treated a late keyframe as a slow last mile, which doubled the wait for each step up, to 32 s. A model found that in `flapping-link.yaml`. It now changes neither that wait nor the estimate.

**Alternatives and limits.** Withdrawing the rendition at the edge would also take it from push viewers, who can use later parts. A player that was audio-only keeps the reserve until its video returns.

**Cost.** One late keyframe lowers the rendition until the next step up. On the links of `mobile-viewers.yaml`, in virtual time with 30% of its viewers and one run each, viewing out of budget went from 0.36% to 0.31%.

**Tests.** `TestHLSViewerLeavesARenditionWhoseKeyframesAreLate`, `TestTopRenditionReturnsWithinFiveSecondsOfItsLastLateKeyframe`, `TestDelayIsNormalFiveSecondsAfterASlowLinkRecovers`. `player/test/player.test.ts` has both for the browser player.
