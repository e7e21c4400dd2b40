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

**Regression.** The tester of this fix, a model, found that the filter took missing frames for jitter. It now applies only while the mean of the errors is within half the jitter (`TestMissingAudioFramesAreNotTakenForJitter`). The last two inputs remain worse than without the filter. It stays, because plain jitter cost ten times as many frames.

| RTMP audio, p90 of its distance from the video, one run each | No filter | First filter | Now |
|---|--:|--:|--:|
| One of three frames missing | 43 ms | 64 ms | 43 ms |
| Two of four missing | 43 ms | 85 ms | 43 ms |
| ±30 ms of jitter, and a tenth missing | 42 ms | 85 ms | 63 ms |
| Three frames stamped 1 ms apart | 1 ms | 21 ms | 21 ms, and 1 of 564 frames discarded |

Later fixes of the second and the last row [were undone](wrong-38-bunches-undone.md).

**Still open.** What remains is mostly the video's own error: the median of a second's timestamps is up to 24 ms off. Smoothing them was not built, because it would mistime a camera whose frame rate really varies. A step of 40 ms in the video's timestamps is equal to one dropped picture at 25 fps, so timestamps cannot show it.

**Cost.** A median of eight values for each audio frame.

**Tests.** `TestJitteringAudioKeepsItsFramesAndItsMeanTime`. `TestTracksWithJitteringTimestampsAreAtMostOneFrameApart` and `TestTracksAreAtMostOneFrameApartAfterAStepOf40Milliseconds` are expected failures.
