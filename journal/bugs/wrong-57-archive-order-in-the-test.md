# WRONG-57: the archive's frames seemed out of order

**Found by** `test/frames` at the seed 1235, which CI does not use. It reported frame 200 of `v0` after frame 284. The archive was right, and the test was wrong.

**Cause.** A host with three renditions replaced one with a single rendition, and its first three pictures lay in the last segment of the old host. Since [LOSS-51](loss-51-rendition-loses-a-hosts-first-keyframe.md), that segment's files of `v1` and `v2` have the old host's `v0`. The test ordered and counted frames by their own track across all files, and so read these pictures three times. The file of `v0` had each once, in order.

**Fix.** The test checks the order within each rendition, including substituted pictures, and requires each frame once in the files of its own track. A file may have one track of each encoder run, which is its own or a higher one. Seeds 1 to 700 pass.

**Test.** `TestSegmentOfTwoHostsWithOtherRenditionsIsInOrder` runs that seed.
