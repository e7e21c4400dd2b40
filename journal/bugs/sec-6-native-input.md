# SEC-6: one host's native input stopped other channels

**Found by** the hosts tester, a model. A first audio frame dated 24 h before the video stopped the acknowledgements of a whole node, and false frame sizes passed the bitrate limit.

**Cause.** The session was anchored at its earliest frame, so 432,000 entries were written under the channel's mutex. The limit counted the size in the header, which nothing compared with the data.

**Fix.** A frame more than five minutes behind the other tracks is discarded. A host whose data does not have the declared size is refused. A forward gap was already limited to ten minutes, or 3,000 entries.

**Tests.** `TestFrameFarBehindTheOtherTracksWritesNoEntries`, `TestVideoDataMustHaveTheDeclaredSize`.
