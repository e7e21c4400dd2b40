# WRONG-4: a playlist went backward

**Found by.** The edge tester, a model. The documents had stated the last two cases as exceptions.

**Symptom.** A playlist ended 12 to 16 parts earlier on a return from audio only. Behind a pooling proxy, about 42 of 60 changes of edge gave an older playlist. `MEDIA-SEQUENCE` wrapped to 0 during a show of a channel that had been created 32 times.

**Cause.** A playlist that was demanded again listed a slot that was complete from the earlier demand. A connection was taken for a viewer. Each creation of a channel used one of the 32 generations between two wraps.

**Fix.** A playlist lists nothing before the entry that was newest when it was demanded. A reload skips its wait only with the node's cookie, or as the first of a segment reader after its join. From generation 16 on, the origin takes the first segment number and discontinuity number from the capture time, at 3 a second, which exceeds the rate of segments.

**Alternatives and limits.** gohlslib rejects numbers over 31 bits, so the modulus cannot go. A first fix started a channel that is created again 17 generations before a wrap, which left the wrap at the 17th to 32nd loss of quorum. Numbers from the clock need no new field, because a segment number has 32 bits within its generation. They wrap in 2038, and every 11 years after it. A generation that an earlier release started, and whose number mod 32 is 17 or more, is still followed by one step back.

**Cost.** A client without cookies that follows hints and reloads without a position now skips parts. gohlslib keeps cookies by default. During an upgrade, old and new nodes state different numbers for a generation from 16 on that a new origin starts.

**Tests.** `TestReleasedRenditionResumesAtTheNewestEntry`, `TestReloadOfAnotherViewerOnAPooledConnectionWaits`, `TestSequenceNumbersIncreaseInEveryGeneration`.
