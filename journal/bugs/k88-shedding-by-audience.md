# K88: a link could shed a large audience before a small one

**Found by** a model that read the history of the documents. They had promised shedding in order of priority and audience, and later only a tendency.

**Cause.** A channel's key was random within a range that shrank with its audience, but all ranges began at the same key.

**Fix.** Each factor of 4 in audience has its own range. Finer steps would reorder channels, and so cost keyframes, whenever viewers come and go.

**Cost.** Channels of one step share half as many cutoffs. `capped-region.yaml` had a bitrate share of 0.806 before and 0.807 after, in one run each.

**Test.** `TestChannelWithFourTimesTheAudienceIsShedLater`.
