# Estimating each track's clock

## Problem

A tester, a model, published inputs from public bug reports. Timestamp jitter with no net drift put audio and video up to 448 ms apart in 30 s, live and recorded, and one wrong first timestamp did so for the whole show.

The gateway reacted to single steps. Each backward timestamp on a regular track started a new sequence, and only an exact return undid it. A forward step under 100 ms was a gap, so the errors added up in one direction. The Go client had a second estimator, with its own lags and pauses.

## Decision

One `timing.Estimator` serves both. A frame's time is its timestamp plus its track's shift, and tracks with equal shifts have the encoder's alignment.

- Each track's clock predicts the next frame, from the sample count or the usual interval. An implausible timestamp is replaced by the prediction, and changes no state.
- Five errors in one direction are a step, which changes the shift. Eight small ones are drift, which moves the prediction.
- A difference of shifts is ended whenever there is a reason: another track makes the same step, the timestamps come back, or the tracks would have their usual arrival lag without it.
- A track's first frame waits for the second.
- A frame is captured when the earliest track reached its decode time. That one rule replaces the client's lag estimator, whose first-frame case was LIVE-12.

## Each part's gain

The largest misalignment, as the medians of one second, in 100 seeded shows of 30 s in virtual time. They have the inputs of `estimator_test.go` at 30 fps, with lags of 0 to 600 ms.

| Variant | Every timestamp ±40 ms | Two outliers of ±500 ms each second | Steps of ±40 ms that last up to 1 s | First timestamp +300 ms | Audio 0.5% fast, set back by 40 ms |
|---|--:|--:|--:|--:|--:|
| All parts | 50 ms | 9 ms | 84 ms | 1 ms | 48 ms |
| A step after one frame | 65 ms | 484 ms | 84 ms | 1 ms | 43 ms |
| No return of timestamps | 55 ms | 9 ms | 573 ms | 1 ms | 48 ms |
| No comparison of lags | 50 ms | 9 ms | 47 ms | 1 ms | 149 ms |
| No wait for the second frame | 49 ms | 9 ms | 84 ms | 306 ms | 48 ms |
| None of the four | 320 ms | 883 ms | 719 ms | 306 ms | 149 ms |

The comparison of lags makes the third column worse, because it sometimes restores timestamps that are 40 ms wrong at that moment. It stays, since the error that it prevents has no bound.

## What failed

| Attempt | Result |
|---|---|
| Predicting every backward picture | With jitter on every frame, the interval was estimated from the accepted frames alone and was too long. Predictions ran ahead and confirmed false steps: 415 ms in 18 s. Irregular video may now move back by 100 ms |
| Holding four first frames, for up to 250 ms | The origin took the wait for a lag, and cut 120 to 200 ms later at 1 and 2 fps. Only a suspect first timestamp waits that long now |
| Correcting drift after five frames | Buffers stamped at their arrival gave a silent frame in 6 s without any drift |
| Correcting by the smallest error of eight frames | At 8.8% drift, a wrong sample rate in the header, with 9 ms of jitter, audio was 72 ms off. The latest errors count now, and large ones after five frames: 45 ms |
| Letting an accepted early timestamp move the capture clock | Real time then seemed further ahead, so the next outlier was accepted too |
| Reading the video's lead when an audio buffer is released | After a first burst it had changed, and audio was 107 ms late. A comparison of recordings with release 65ef63e found this, and no test did |
| Assuming that a track keeps its lag across a gap | WHIP's audio converter starts up to 0.9 s late. After a mute in the first second, the media tester, a model, found sound that far ahead for the whole show. It is now within 0.08 s |

Holding suspect frames until later ones explain them would be exact, and was not built: it delays the cut by five frames at each step.

## Limits

A picture whose timestamp is up to 100 ms ahead, or 1 s at an irregular frame rate, is taken for the end of a gap, and the next pictures are bunched behind it. Two consecutive audio timestamps that are ahead by as much as their packets are late are taken for a gap too: one of 850 seeded shows was 65 ms off that way. That [now takes two about equal errors](bugs/wrong-38-two-wrong-audio-timestamps.md).

## Fixing the times

`timing.Sequencer` then fixes each frame's times, also for a host that passes capture times.

- A surplus audio frame first kept its number. Release 65ef63e ends a part's audio at a gap in the numbers, so it takes none on the wire, and the client converts acknowledgements.
- A jump first continued after the latest frame of all tracks. When only a lagging track noticed a step of 138 ms, that moved it by its lag: 837 ms out of sync in `test/frames`.
- A forward jump under 1.5 s first stayed a gap. The origin then placed a bid 0.9 s wrong.
