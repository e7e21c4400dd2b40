# LIVE-3: placement removed video

**Found by.** The history and edge testers, both models.

**Symptom.** Live channels lost all video on a half-empty backhaul. With keyframes every 8.3 s, a cap gave a third of the viewers a gap. A stock player gets the slate after a cap.

**Cause.** Edges reported ended shows with their last rates and their waiting viewers. A capped rendition ended after 4.5 s, whatever the keyframes.

**Fix.** Ended shows are not reported. A capped rendition also continues until a keyframe of the highest one that remains.

**Alternatives and limits.** That removed the gaps over the push stream. Over LL-HLS, a trace showed a second cause: the players close the old rendition 5 s after a step, even before the keyframe. **Still open:** a stock player that stays on a capped rendition gets the slate. An error for its playlist would stop the players that never change variant. The edge would have to serve the lower rendition under the same URIs, from a keyframe.

**Cost.** A cap frees its bandwidth up to one keyframe interval later. Viewers who wait for a show are not in the controller's status.

**Tests.** `TestEndedShowIsNotReported`, `TestViewersWhoWaitForTheNextShowAreNotReported`, `TestCappedRenditionContinuesUntilAKeyframeOfTheLowerOne`. `TestStockPlayerGetsVideoWhileALowerRenditionArrives` is an expected failure.
