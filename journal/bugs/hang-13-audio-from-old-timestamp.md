# HANG-13: RTMP audio that resumed from its old timestamp stayed silent

**Found by** the hosts tester, a model. After audio had stopped for 5 s, every live part was filler, and the recording was 5 s out of sync.

**Cause.** The gateway aligned tracks by arrival only at their first timestamps. A track that fell more than 3 s behind later stayed there, and the origin does not wait that long.

**Fix.** The packets of such a track, audio or video, wait for its earlier lag and 2 s. If its lag stays constant, it gets a new sequence with its earlier lag. Deciding at the first packet was rejected, because a track that was only delayed would lose its alignment.

The first version realigned any track that had not caught up after 500 ms. A verifying tester, a model, showed that it rewrote correct timestamps: an encoder with lookahead whose camera slowed down stayed up to 2.9 s out of sync. A second tester showed the same for a track that catches up at 1.1 to 2 times real time. A track is now realigned only if the lag came in one step, and neither the lag nor the frame rate changes afterwards.

That rule compared single packets with a tolerance of 100 ms. It took a track that catches up by 3% for a pause, and missed the pause of audio in bursts or of video with uneven intervals. The gateway now fits a line through the lags of the waiting packets, and realigns once the slope is under 1% with two standard errors to spare. The lag may vary as much as in the 2 s before the step, and frame rates are compared as means. The packet with the least delay sets the alignment.

**Cost.** With an uneven lag, the decision takes longer than 2 s, and at most 20 s. Those packets are too late for viewers in any case.

**Tests.** `TestTracksStayAlignedWhenOneTracksTimestampsAreWrong`, `TestTrackThatFallsBehindOrCatchesUpSlowlyKeepsItsTimestamps`, `TestLookaheadThatHoldsVideoBackKeepsItsTimestamps`, `TestStalledTrackThatCatchesUpByThreePercentKeepsItsTimestamps`, `TestUnevenTrackWhoseTimestampsPauseIsRealigned`.

**After a wrong decision.** The fixer, a model, found that the tracks stayed 3.5 or 4 s apart for the rest of the show if a realigned track had only been delayed, and caught up gradually. The other track was then over 3 s behind, and never live. A track that falls that far behind a realigned one, without a delay of its own, now gets the same shift. `TestTracksAreAlignedAgainAfterAConstantDelayEnds` fails in 16 of its 20 cases without this.

**Open, with no possible fix.** A track that is delayed by a constant time sends the same bytes at the same instants as one whose timestamps paused for that time. Any rule is therefore wrong for one of them. The gateway assumes a lag up to 3 s, and a pause beyond. Waiting longer does not help: for any timeout there is a longer delay, and paused audio is silent until the timeout. The tracks are misaligned for as long as the delay lasts. `TestStalledTrackThatCatchesUpLaterKeepsItsTimestamps` is the expected failure.

**A further attempt** looked for evidence other than timestamps and arrivals. None separates the two inputs.

| Evidence | Why it fails |
|---|---|
| `frame_num`, picture order counts, AAC frames | They count coded frames. Neither input omits a coded frame: a pause omits frames that were never captured |
| SEI picture timing and timecodes | x264 writes none by default, and derives them from the frame count when it does |
| RTMP pings, the uplink's queue | The other track is on time on the same connection, so both inputs show an empty queue |
| SRT's PCR | The muxer derives it from the timestamps |
| RTCP sender reports, `CaptureTime` | These do decide it, and WHIP and the Go API already use them |
| The end of the delay | It is the first difference, 7 s after the step in the test and arbitrarily late in general. Holding the track until then keeps paused audio silent for the rest of the show, which is the original bug |
| Content, by lip synchronization | It needs decoders and a model in the gateway, and a visible speaker |

Waiting 8 s and not 2 s was run too. The expected failure then passes, because its delay happens to end by then, and `TestTracksStayAlignedWhenOneTracksTimestampsAreWrong` and `TestTrackThatResumesFromItsOldTimestampIsLiveAndAligned` fail.

Correcting the recording once the delay has ended would change times that are saved, and that viewers have played. The expected failure stays. With a delay of over 3 s the track could not be live in either reading, so the wrong decision affects only its alignment until it catches up.
