# LIVE-41: push viewers got only the keyframes of a detailed still picture

**Found by** the clients tester, a model. An encoder at constant quality sent 206 kB keyframes every 2 s, at a mean of 912 kbit/s. Push viewers on 1.3 to 2 times that mean saw 0.1 s of every 2 s, although lower renditions existed.

**Cause.** A keyframe is one message. Audio waited over 500 ms behind it, so the edge dropped the video up to the next keyframe. The controller compared the path with the mean bitrate, and found no reason to step down.

**Fix.** When audio has waited that long, the rendition counts for 2 minutes at the bitrate that sends its keyframe in 500 ms. Doing so before any wait was rejected: a constant bitrate with a buffer of 1 s has keyframes of 0.8 s, and plays well on 1.3 times its bitrate.

**Result.** All eight viewers of the case have video, after at most 4 s (one run). In the simulation, a viewer on 1,700 kbit/s has 58 s of video in a minute, against 4 s.

**Cost.** With that constant bitrate, viewers on 1.1 and 1.3 times the mean spent 30 s or more on a lower rendition.

**Test.** `TestViewerGetsVideoOnALinkThatCarriesTheMeanBitrateButNotTheKeyframes`.

## The only rendition had such keyframes

With keyframes every 4 s the mean was 505 kbit/s. `transcode: auto` stayed idle, seven of eight viewers on 1.1 to 2 times the mean had no picture, and push viewers had a silence of up to 2.7 s at each keyframe.

**Cause.** The origin judged its source by the mean alone. The edge exempted the lowest rendition from the fix above, and counted no viewer of it as underserved.

**Fix.** `auto` also takes a source whose keyframes need over 500 ms at 600 kbit/s. A viewer whose audio has waited behind a keyframe of the lowest rendition is underserved. If that keyframe takes over 1 s at the rendition's mean and over 1.4 s on the path, the response leaves the rendition at once, for audio only if it is the lowest. The edge then follows the size of its keyframes, since a trial after 2 minutes would interrupt the audio again.

**Result.** The four push viewers have video after 3.1 to 6.7 s, and the longest silence is 1.0 s (two runs). In two more, beside compilers on the same cores, that took up to 16 s, and one viewer had a silence of 2.0 and 2.1 s.

**Cost.** More channels can be transcoded. Without a transcoder, such a viewer has only audio. A site keeps receiving a rendition with such keyframes while a viewer that has left it remains.

**Tests.** `TestKeyframesThatALinkCannotCarryDoNotInterruptTheAudio` and `TestSourceWithALowMeanBitrateAndLargeKeyframesDoesNotFitASlowLink`.

## An LL-HLS viewer stayed on that rendition

On 1.6 times the mean it had no picture in either of two runs, although derived renditions existed.

**Cause.** From 1.5 times the mean, the player's ladder expects late video to catch up. The planner gave it up and waited for the next keyframe, which was late again.

**Fix.** Both players step down when they have given up three streams in a row without a timely part, on a link of under three times the top bitrate.

**Result.** That viewer has video after 9 s, and all eight viewers pass the case.

**Tests.** `TestHLSViewerLeavesARenditionWhoseKeyframesAlwaysArriveLate`, and its counterpart in `player/test/player.test.ts`.

## Left

The edge learns of a large keyframe by sending one, so the first on a slow link can still interrupt the audio for over 2 s. A link that slows between two small pictures gives no earlier sign, and only a protocol that splits a frame around the audio would avoid the wait. `TestFirstKeyframeAfterALinkHasSlowedDoesNotInterruptTheAudioForTwoSeconds` is its expected failure.

A player that selects the rendition itself tries the large keyframes again, which costs up to 8 s of video each time. The browser player on 1.3 times the mean did so every 8 to 20 s, and lost about 1 s of video and 0.2 to 0.4 s of audio each time. On starved cores it had no video in one run of 50 s.
