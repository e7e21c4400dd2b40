# A recording's presentation times went backward after a slate

**Found by** the client tester, a model: by up to 150 ms, in video without B-frames.

**Cause.** The slate took the last keyframe's composition offset for the delay of reordering. A keyframe also has an offset if the origin has moved its decode time to the start of its part.

**Fix.** The slate's offset is at most the delay that the last frames show, and is 0 if all of them are presented before the slate starts. There is no cost.

**Test.** `TestSlateAfterAMovedKeyframeKeepsPresentationOrder`.
