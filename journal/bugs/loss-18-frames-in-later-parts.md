# LOSS-18: an export lacked saved video that lags behind the audio

The media tester, a model, found that a ranged export lacked its last 26 pictures when video was 0.7 s late and the range ended just before muted audio resumed. A seeded property test over lags, mutes, pauses, timestamp jumps, outages, generations and ranges then found the other cases.

The origin puts a picture into a later part if its own part is closed or repeats the last picture, or if a new generation starts with the audio. The index does not state this, and the export assumed that each frame is in the entry of its capture time.

| Symptom | Cause | Fix |
|---|---|---|
| A range lacks pictures at its end | The plan removed every entry that starts after `to` | It reads the next video parts, up to the first without an earlier picture, and ends all generations there |
| A whole recording lacks up to a keyframe interval of acknowledged pictures, or repeats some, at a new generation | Copies of a frame were compared only within 0.64 s | The window includes the largest track lag, and runs are ordered by their restored times |
| The same after a timestamp jump within a backlog, also without lag | The earlier origin had saved the frames at their capture times, so the host's timestamps matched no entry | The generations are overlaid by capture time, unless the frame numbers show a burst or a clock step |
| A range lacks its first picture or its last audio frame | A late keyframe was dated by the start of its part. Audio can start 50 ms before its entry | The plan uses the keyframe's presentation time and the audio's start |
| A range starts without its keyframe | An entry stated a keyframe that only the other generation had saved, one part earlier | Where generations overlap, the plan reads the part |

**Failed attempt.** Extending only the generation that has the delayed picture removed the overlap that the layout needs, and the file had frames out of order.

**Cost.** A range with `to` reads at least one more video part, and is unavailable if that part is. Its file can end a few seconds after `to`. Near a change of generation an export holds 3 s more parts in memory.

**Tests.** `TestRangeThatEndsBeforeAudioResumesHasTheLaggingVideo` and `TestEveryRangeHasItsDecodableFrames` fail without the fix. `TestGenerationWithAnEarlierClockDoesNotReplaceABacklog` fails without the check of the frame numbers.

**Pictures that are later than the largest track lag.** Seed 3747 of that test still failed. A show without audio, at 2 frames a second, stalls after its first picture. The origin repeats that picture for 6 s and puts the next eight into one part. A new generation overlaps them beyond the window of 3.6 s, so the file lacked three pictures and repeated two. The plan now reads the video where generations overlap, and widens the window by the delay that it measures. That video is therefore read twice, the first time before the response starts. `TestPictureThatIsDelayedBeyondTheOverlapWindowIsExportedOnce` fails without it.

**A lead that was no bug.** The history tester, a model, saw 25 acknowledged pictures reported as a `no_keyframe` gap. In its file, the keyframes are pictures 300 and 350. The three parts with pictures 310 to 324 were never saved, because the host closed, so pictures 325 to 349 cannot be decoded.
