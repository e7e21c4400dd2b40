# HANG-13: RTMP audio that resumed from its old timestamp stayed silent

**Found by** the hosts tester, a model. After audio had stopped for 5 s, every live part was filler, and the recording was 5 s out of sync.

**Cause.** The gateway aligned tracks by arrival only at their first timestamps. A track that fell more than 3 s behind later stayed there, and the origin does not wait that long.

**Fix.** The packets of such a track, audio or video, wait for its earlier lag and 2 s. If its lag stays constant, it gets a new sequence with its earlier lag. Deciding at the first packet was rejected, because a track that was only delayed would lose its alignment.

The first version realigned any track that had not caught up after 500 ms. A verifying tester, a model, showed that it rewrote correct timestamps: an encoder with lookahead whose camera slowed down stayed up to 2.9 s out of sync. A second tester showed the same for a track that catches up at 1.1 to 2 times real time. A track is now realigned only if the lag came in one step, and neither the lag nor the frame rate changes afterwards.

**Limit.** A pause of under 3 s cannot be told from a track that starts to lag, and keeps its timestamps. A stalled track that catches up by under 5% is taken for a pause, and stays misaligned. A pause is not repaired if the lag then varies by over 100 ms, as it can with audio in bursts or video below 10 fps.

**Tests.** `TestTracksStayAlignedWhenOneTracksTimestampsAreWrong`, `TestTrackThatFallsBehindOrCatchesUpSlowlyKeepsItsTimestamps`, `TestLookaheadThatHoldsVideoBackKeepsItsTimestamps`.

**Open.** `TestStalledTrackThatCatchesUpByThreePercentKeepsItsTimestamps` is the expected failure of the second limit. Audio or video that stalls for 4 s and then runs at 1.03 times real time is misaligned by 4 s, because its lag falls by less than `maxLagNoise` within `lateTrackWindow`.
