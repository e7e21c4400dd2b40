# WRONG-29: WHIP's sound moved seconds from its picture

**Found by** the testers of sources and of field reports, both models. A pause button, a bad sender report or a step of the wall clock gave offsets of up to 15 s. 50 invalid Opus packets gave 1 s for good. Repeated audio pauses turned live video into the slate.

**Cause.** Reports, a pause detector and the gateway's estimator each corrected the same pause, and no report was checked. The converter dated its output by counting samples, and ffmpeg held the last frames before a pause until after it.

**Fix.** Only the WHIP clock corrects time: [the decision](../whip-clock.md). ffmpeg's resampler replaces rejected packets by silence. Packets that are longer than their timestamps allow displace later ones. After 0.5 s of video without audio the converter pushes 160 ms of silence through ffmpeg, and discards it.

| Case, one run each | Before, as reported | After |
|---|---|---|
| Both tracks pause, pion | Up to 4 s | 3 ms |
| The same, Chromium, four pauses | Up to 5.5 s | 2 ms |
| The wall clock steps by 60 s | 15.3 s | 0 ms |
| Invalid first reports | 7.5 s | 0 ms |
| Invalid Opus | 1 s | 0 ms |
| Audio for 0.4 s in every 3 s | 462 of 750 live pictures | 750 |

**Cost.** An audio outage of 0.5 to 1 s beside video is a gap in the recording, and was encoded silence.

**A regression of the first fix.** A tester of the sources, a model, found that each stall of 0.7 s replaced 48 ms of received audio by silence, without a listed gap. It had two causes:

- The converter was flushed after 0.5 s without audio, also when the path had only stalled. It is now flushed once video has continued for 0.5 s without audio. A stall stops both tracks.
- The Opus decoder predicts each packet's level from the previous one, so it muted the packets after the flush's silence. That also hit every real pause. The decoder now gets the last 8 packets again before the resumed audio, and their output is discarded.

The first guess, that the filter on used timestamps dropped the 48 ms, does not explain the same loss after a real pause.

| Recorded tone in ms, one run each | Sent | 5237dcef | First fix | Now |
|---|---|---|---|---|
| Four stalls of 0.7 s | 24,000 | 23,994 | 23,804 | 23,994 |
| Both tracks pause three times for 2 s | 18,000 | 18,029 | 17,860 | 18,034 |
| Only the audio pauses so | 18,000 | 18,028 | 17,860 | 18,034 |
| Both pause three times for 0.8 s | 21,600 | 21,456 | 21,457 | 21,456 |
| Four stalls of 2 s | 24,000 | 23,715 | 23,542 | 23,674 |

The last two rows show losses that 5237dcef has too. A gap of up to 1 s that becomes silence still mutes the next 48 ms. The cause of the loss in long stalls is unknown, and may be the test's path. By reading, audio that alone is delayed for over 0.5 s beside timely video still has silence in the frames around the flush.

**Tests.** `TestConverterIsFlushedOnlyWhenVideoContinuesWithoutAudio`, `TestAudioAfterAPauseStartsAtItsFullLevel`, `TestTracksAlignAfterTwoValidReports`, `TestSoundKeepsItsTimeThroughInvalidPacketsAndAFlush`, `TestFlushOutputsTheFramesBeforeAPauseAndNoneAfterIt`.
