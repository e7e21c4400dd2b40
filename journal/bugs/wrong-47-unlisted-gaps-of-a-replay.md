# WRONG-47: a replay omits pictures without a gap (one cause open)

**Found by** the core tester, a model, in a random soak. The playlist of `v2` named the files of `v1` for a host with two renditions. They lacked 7 pictures before a keyframe, and `show.json` had no gap of `v2`.

The soak kept no files, so it is unknown which of two causes it met. Both were reproduced in tests.

**First cause, fixed.** A segment stores the gaps of the renditions that it has. The playlist substitutes the nearest higher one for the others, and the list of gaps did not. Both now use `selectRendition`. Stored catalogs are unchanged. `gap_count` rises for shows with such gaps, and a `show.json` that is already archived stays as it is. Test: `TestRenditionHasTheGapsOfItsSubstitute`.

**Second cause, open.** A segment detects a loss from an empty slot, or from a jump in the numbers of its own frames. If no entry names the lost pictures, and the next keyframe starts a segment, neither segment sees the jump. A loss of under 1 s then counts as a still picture. Test: `TestPicturesThatNoEntryNamesAtTheEndOfASegmentAreAGap`, an expected failure.

A fix needs the number of each track's next picture in the segment's plan. That is a new field of the catalog, and it changes the segment's bytes, so it needs a new rule version. It was not built.
