# LIVE-3: placement removed video

**Found by.** The history and edge testers, both models.

**Symptom.** Live channels lost all video on a half-empty backhaul. With keyframes every 8.3 s, a cap gave a third of the viewers a gap. A stock player gets the slate after a cap.

**Cause.** Edges reported ended shows with their last rates and their waiting viewers. A capped rendition ended after 4.5 s, whatever the keyframes.

**Fix.** Ended shows are not reported. A capped rendition also continues until a keyframe of the highest one that remains.

Over LL-HLS, a trace showed a second cause: the players closed the old rendition 5 s after a step, even before the keyframe. They now keep it while it plays and delivers the host's video. The first version counted slates and heartbeats too, so a viewer without video kept both streams for good, which made `TestStatusFollowsTheViewers` fail at times. For a stock player, the listed URIs of an unavailable rendition give the best lower one, from a keyframe that is at least 0.9 s after the withdrawal. A tester, a model, found that the first version stopped demanding that rendition when the cap ended, which gave the slate until a keyframe over 4 s away. The fault scenarios then showed that the Go viewer reported those parts under the rendition that it had requested. Both players discard them, so they now request `substitute=0` and get the slate. The clients tester, a model, found the slate after a change from one cap to another just before a keyframe; the old substitute now continues until the new one arrives.

**Alternatives and limits.** An error for the capped playlist would stop the players that never change variant. A rendition that is shed without notice gives the slate until the lower one's next keyframe.

**Cost.** A cap frees its bandwidth up to one keyframe interval later. Viewers who wait for a show are not in the controller's status. A stock player on an unavailable rendition makes its site demand the lower one. `Livedge-Fallback` can name a rendition.

**Tests.** `TestEndedShowIsNotReported`, `TestViewersWhoWaitForTheNextShowAreNotReported`, `TestCappedRenditionContinuesUntilAKeyframeOfTheLowerOne`, `TestStockPlayerGetsVideoWhileALowerRenditionArrives`, `TestCappedRenditionChangesToTheLowerOneAndBackAtKeyframes`, `TestSubstituteStaysDemandedUntilAKeyframeOfTheReturnedRendition`, `TestSubstituteContinuesUntilItsSuccessorArrives`, `TestOnlyAListedURIGivesALowerRendition`, `TestHLSViewerAcceptsNoPartOfAnotherRendition`, `TestViewerKeepsAWithdrawnRenditionUntilADistantKeyframe`, `TestViewerClosesARetiredRenditionThatGetsOnlySlates` and `player/test/failover.test.ts`.
