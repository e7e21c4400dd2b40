# A recording lost B-frames at a low frame rate across a new generation

**Found by** a verifying tester, a model. With three B-frames at 5 fps and a restart of all regional nodes, 5 of 12 recordings had filler in place of 4 to 9 saved pictures.

**Cause.** The export merges the parts of two generations in decoding order. A part with one picture has lost its decode time, so the export used its presentation time, which reordering moves by up to a second.

**Fix.** That time is limited to the end of the part. In one run of the tester's case, all 12 recordings were complete.

**Test.** `TestReorderedPicturesAtALowFrameRateKeepTheirOrderAcrossGenerations`, of whose 144 cases 66 failed before.
