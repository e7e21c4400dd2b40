# LIVE-41: push viewers got only the keyframes of a detailed still picture

**Found by** the clients tester, a model. An encoder at constant quality sent 206 kB keyframes every 2 s, at a mean of 912 kbit/s. Push viewers on 1.3 to 2 times that mean saw 0.1 s of every 2 s, although lower renditions existed.

**Cause.** A keyframe is one message. Audio waited over 500 ms behind it, so the edge dropped the video up to the next keyframe. The controller compared the path with the mean bitrate, and found no reason to step down.

**Fix.** When audio has waited that long, the rendition counts for 2 minutes at the bitrate that sends its keyframe in 500 ms. Doing so before any wait was rejected: a constant bitrate with a buffer of 1 s has keyframes of 0.8 s, and plays well on 1.3 times its bitrate.

**Result.** All eight viewers of the case have video, after at most 4 s (one run). In the simulation, a viewer on 1,700 kbit/s has 58 s of video in a minute, against 4 s.

**Cost.** With that constant bitrate, viewers on 1.1 and 1.3 times the mean spent 30 s or more on a lower rendition.

**Test.** `TestViewerGetsVideoOnALinkThatCarriesTheMeanBitrateButNotTheKeyframes`.
