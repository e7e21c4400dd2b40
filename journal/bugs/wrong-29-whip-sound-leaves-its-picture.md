# WRONG-29: WHIP's sound moved seconds from its picture

**Found by** the testers of sources and of field reports, both models. A pause button, a bad sender report or a step of the wall clock gave offsets of up to 15 s. 50 invalid Opus packets gave 1 s for good. Repeated audio pauses turned live video into the slate.

**Cause.** Reports, a pause detector and the gateway's estimator each corrected the same pause, and no report was checked. The converter dated its output by counting samples, and ffmpeg held the last frames before a pause until after it.

**Fix.** Only the WHIP clock corrects time: [the decision](../whip-clock.md). ffmpeg's resampler replaces rejected packets by silence. Packets that are longer than their timestamps allow displace later ones. After 0.5 s without audio the converter pushes 160 ms of silence through ffmpeg, and discards it.

| Case, one run each | Before, as reported | After |
|---|---|---|
| Both tracks pause, pion | Up to 4 s | 3 ms |
| The same, Chromium, four pauses | Up to 5.5 s | 2 ms |
| The wall clock steps by 60 s | 15.3 s | 0 ms |
| Invalid first reports | 7.5 s | 0 ms |
| Invalid Opus | 1 s | 0 ms |
| Audio for 0.4 s in every 3 s | 462 of 750 live pictures | 750 |

**Cost.** An audio outage of 0.5 to 1 s is a gap in the recording, and was encoded silence. Audio that is only delayed for over 0.5 s can lose up to one AAC frame.

**Tests.** `TestTracksAlignAfterTwoValidReports`, `TestSoundKeepsItsTimeThroughInvalidPacketsAndAFlush`, `TestFlushOutputsTheFramesBeforeAPauseAndNoneAfterIt`.
