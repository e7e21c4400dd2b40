# HANG-13: RTMP audio that resumed from its old timestamp stayed silent

**Found by** the hosts tester, a model. After audio had stopped for 5 s, every live part was filler, and the recording was 5 s out of sync.

**Cause.** The gateway aligned tracks by arrival only at their first timestamps. A track that fell more than 3 s behind later stayed there, and the origin does not wait that long.

**Fix.** The packets of such a track, audio or video, wait for 500 ms. If the track does not catch up, it gets a new sequence with its earlier lag. Deciding at the first packet was rejected, because a track that was only delayed would lose its alignment.

**Limit.** A pause of under 3 s cannot be told from a track that starts to lag, and keeps its timestamps.

**Test.** `TestTracksStayAlignedWhenOneTracksTimestampsAreWrong`.
