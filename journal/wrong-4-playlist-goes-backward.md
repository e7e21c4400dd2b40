# WRONG-4: a playlist went backward

**Found by.** The edge tester, a model. The documents had stated the last two cases as exceptions.

**Symptom.** A playlist ended 12 to 16 parts earlier on a return from audio only. Behind a pooling proxy, about 42 of 60 changes of edge gave an older playlist. `MEDIA-SEQUENCE` wrapped to 0 during a show of a channel that had been created 32 times.

**Cause.** A playlist that was demanded again listed a slot that was complete from the earlier demand. A connection was taken for a viewer. Each creation of a channel used one of the 32 generations between two wraps.

**Fix.** A playlist lists nothing before the entry that was newest when it was demanded. A reload skips its wait only with the node's cookie, or as the first of a segment reader after its join. A channel that is created again starts at least 17 generations before a wrap.

**Alternatives and limits.** **Still open:** the sequence wraps at a channel's 17th to 32nd loss of its quorum. gohlslib rejects numbers over 31 bits, so without the modulus such a channel would never play there. Numbers from the clock would need a new field in every entry.

**Cost.** A client without cookies that follows hints and reloads without a position now skips parts. gohlslib keeps cookies by default. Generation numbers can skip.

**Tests.** `TestReleasedRenditionResumesAtTheNewestEntry`, `TestReloadOfAnotherViewerOnAPooledConnectionWaits`, `TestChannelThatIsCreatedAgainStartsFarFromAWrap`. `TestMediaSequenceIncreasesAtThe32ndGeneration` is an expected failure.
