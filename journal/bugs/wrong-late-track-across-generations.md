# A track that started in an outage was exported wrongly across generations

**Found by** a verifying tester, a model. Two replicas restarted during the backlog. About 47 audio frames were in the file twice, and a range lacked the pictures before its first keyframe.

**Cause.** The export compared resent audio byte by byte, and only the earlier generation's copy had an ADTS header. Its search for a keyframe stopped at an entry without video, although the other generation had video there.

**Fix.** The comparison ignores the header, and the search continues while an overlapping entry has video. The first version left one of six channels wrong: its copies were 50 ms apart, so a frame with a header now also matches across the 100 ms by which two mappings may differ.

**Test.** `TestResentAudioReplacesItsCopyWithAnADTSHeader` and `TestRangeStartsAtAKeyframeThatOnlyTheLaterGenerationHas`.
