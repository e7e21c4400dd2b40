# WRONG-38: jittering timestamps moved the audio and cost frames

**Found by** the project's own seeded tests. The lost frames were noticed only when their count was printed.

**Cause.** The audio clock took five errors in one direction for drift, and one large error for a gap. With jitter both occur by chance every second or two. Each move inserted or discarded audio frames.

**Fix.** The clock measures the jitter by the second differences of its errors, which drift, steps and buffers with one timestamp leave at 0. From 15 ms on, errors within twice the jitter move the clock only by their mean over 32 frames.

| 300 seeded shows of 30 s, every timestamp ±45 ms | Shows over one frame apart in some second | Worst after the first second | Discarded audio frames in a show |
|---|--:|--:|--:|
| Before | 135 | 53 ms | 30 |
| Mean of 32 frames | 12 | 39 ms | 3.0 |
| Of 64 | 13 | 39 ms | 2.6 |
| Of 128 | 13 | 39 ms | 2.4 |

The shortest window was chosen because it lags least behind a drifting device.

**Still open.** What remains is mostly the video's own error: the median of a second's timestamps is up to 24 ms off. Smoothing them was not built, because it would mistime a camera whose frame rate really varies. A step of 40 ms in the video's timestamps is equal to one dropped picture at 25 fps, so timestamps cannot show it.

**Cost.** A median of eight values for each audio frame.

**Tests.** `TestJitteringAudioKeepsItsFramesAndItsMeanTime`. `TestTracksWithJitteringTimestampsAreAtMostOneFrameApart` and `TestTracksAreAtMostOneFrameApartAfterAStepOf40Milliseconds` are expected failures.
