# LIVE-5: a join on a slow link had no video for 3 s

**Found by.** The scenario runs of an earlier round. The documents had stated it as a limit.

**Symptom.** With keyframes every 4 s, on links with five times the lowest bitrate, 2.45% of viewing was out of budget, and the first frame came after 3.3 s at p99.

**Cause.** In the middle of an interval, the selected rendition could neither be decoded from the previous keyframe in time nor start before the next.

**Fix.** Both players then open the lowest rendition from the previous keyframe, as a retired stream, and the selected one from the next. The same scenario passed, with 0.79% and 2.3 s (one run each). In Chromium at 1.4 Mbit/s, the slowest of 8 joins moved after 1.8 s in place of 3.4 s over push, and 2.5 s in place of 7.4 s over LL-HLS, on a loaded machine.

**Alternatives and limits.** Doing so only where the planner waited for the next keyframe left 1.82%, since a slow catch-up is as late. With keyframes every 2 s it tripled the sessions over the switch limit and gained little, so it needs a longer interval. A step down by the ladder would have kept the lowest rendition for 16 s. A step down during playout can still leave 3 s without video.

**Cost.** Such a join has one more switch and connection. In that scenario's sessions of 6 s, the bitrate fell from 98% to 87% of the feasible one.

**Tests.** `TestViewerJoinsOnASlowLinkWithLongKeyframeIntervalsWithinTwoSeconds`, and the planner's vectors in both languages.
