# LIVE-13: a rendition that started late was ranked last

**Cause.** The gateway numbered renditions by picture size once, at the first frame. A later one got the next free track, so viewers could step down to a higher bitrate. Simulcast layers start late whenever the sender's bandwidth estimate rises slowly.

**Fix.** The estimator keeps fixed source numbers, and a router behind it maps sources to tracks. When a rendition starts, each track whose rank has changed hands over to its new source at that source's next keyframe. Until then it merges both sources by decode time, so it has neither a gap nor an overlap when one encoder lags the other.

| Option | Why not |
|---|---|
| Reserve tracks from the count in the PMT or the offer | The count does not say which of them is larger |
| Switch all tracks at the late rendition's first keyframe | The displaced ones are in the middle of a keyframe interval, so slow viewers get the slate |
| Replay the displaced rendition's keyframe interval on its new track | With three renditions that track already has frames for those times |
| Move through a spare track | It loses no frame, but leaves a gap in `v0`, and there is no spare with five renditions |

**Cost.** The order is wrong for up to one keyframe interval. If keyframes do not coincide, two tracks have the same rendition for part of that interval, and the other rendition's pictures of that time are not recorded. Every track still has a picture for every instant.

**Tests.** `TestRenditionThatStartsLateIsOrderedBySize`, `TestLateRenditionsTakeTheirRanksWithinOneKeyframeInterval`, `TestHandoverAtAlignedKeyframesLosesNoPicture`, `TestTrackContinuesIfItsNextSourceStops`.
