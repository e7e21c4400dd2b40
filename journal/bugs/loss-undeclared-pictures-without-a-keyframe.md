# A recording omitted pictures whose keyframe was in the next generation

**Found by** the clients tester, a model. A rendition was added in an outage, and the replicas restarted during the backlog. One second of its acknowledged video was missing in 10 of 37 channels.

**Cause.** A hold entry does not declare such a track, so the export took the configuration from a keyframe in an earlier hold entry. A backlog is not saved in order, and only the next generation had that keyframe.

**Fix.** The export then takes the configuration from the nearest entry of another generation. The tester's case passes in 16 of 16 channels.

**Test.** `TestUndeclaredPicturesAreExportedIfOnlyTheNextGenerationHasTheirKeyframe`.
