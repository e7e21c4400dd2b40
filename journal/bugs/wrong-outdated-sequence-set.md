# A configuration with an outdated SPS first left a browser without video

**Cause.** The initialization section takes the first SPS and the first PPS of a native host's configuration. When the PPS referred to the second SPS, Chromium decoded no picture. With one identifier for both, it played, and the playlist stated the outdated size.

**Fix.** The origin reduces a new configuration to the sets that a decoder keeps, with the last PPS and its SPS first. Choosing in `fmp4.Describe` was rejected: nodes of two releases would then serve two contents under one initialization URL.

**Tests.** `TestPlayerShowsANativeHostWithAnOutdatedSequenceSet` showed no picture in 30 s before the fix. `TestOnlyTheParameterSetsThatADecoderKeepsRemain`.
