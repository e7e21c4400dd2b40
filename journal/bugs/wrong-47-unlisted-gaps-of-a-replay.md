# WRONG-47: a replay omits pictures without a gap

**Found by** the core tester, a model, in a random soak. The playlist of `v2` named the files of `v1` for a host with two renditions. They lacked 7 pictures before a keyframe, and `show.json` had no gap of `v2`.

The soak kept no files, so it is unknown which of two causes it met. Both were reproduced in tests.

**First cause.** A segment stores the gaps of the renditions that it has. The playlist substitutes the nearest higher one for the others, and the list of gaps did not. Both now use `selectRendition`. Stored catalogs are unchanged. `gap_count` rises for shows with such gaps, and a `show.json` that is already archived stays as it is. Test: `TestRenditionHasTheGapsOfItsSubstitute`.

**Second cause.** A segment detects a loss from an empty slot, or from a jump in the numbers of its own frames. If no entry named the lost frames and a boundary fell among them, neither segment saw the jump. Up to 1 s on each side then counted as a still picture, and the pictures after it stayed in the stream although they could not be decoded.

The timeline now keeps the ranges of frame numbers that entries name, for each session and track, and a segment's plan has the losses at its two ends. Late frames that close a loss revise the segments on both sides.

| Option | Result |
|---|---|
| The builder reads the next segment's first entries | Rejected on paper: late frames of that segment do not revise this one, so two nodes could build different files |
| A list of the holes behind the newest frame | Rejected on paper: it misses a loss before a session's first live frame, and one in a replaced host's backlog |
| `not_saved` for every segment that a loss covers | Rejected on paper: a rendition that returns after minutes would have all those segments uploaded again. A loss of 4 s or more keeps `no_media` |
| **Ranges of named frames** | Built. They do not depend on the order of arrival |

**Cost.** About 130 bytes of catalog for each session and track, and for each loss across a boundary. Shows from before rule version 2, sessions with entries of release 5237dcef, and the ends of a loss of over 6 minutes stay as they were.

**Tests.** `TestPicturesThatNoEntryNamesAtTheEndOfASegmentAreAGap` was the expected failure. `TestGapsCoverEachLossAndNoPictureAfterLateFrames` draws outages, and saves any subset of their frames in any order.
