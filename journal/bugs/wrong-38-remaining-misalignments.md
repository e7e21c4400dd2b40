# WRONG-38: the remaining misalignments, one by one

**Found by** the tests and testers of [earlier fixes](wrong-38-jittering-audio.md), all models, as their limits.

## Fixed

The first three fixes [were undone](wrong-38-bunches-undone.md), and their two tests are expected failures.

| Input | Cause | Fix | Before | After |
|---|---|---|--:|--:|
| Two of every four audio frames are missing | The track's clock and the audio grid took a gap under 2.5 frames for jitter | After timestamps without jitter, both follow a gap of exactly two frames at once | 42 ms | Within a frame |
| Three audio frames are stamped 1 or 2 ms apart | The jitter filter followed their mean | If over a quarter of the frames are that close to their predecessors, they count as frames that share a timestamp | 21 ms | Under 5 ms |
| Six are | Five errors in one direction confirmed a step | The same | 85 ms | Under 5 ms |
| WHIP at 1 fps, with a path that gains 800 ms between two pictures | The audio waited 500 ms for a picture, and then counted as paused | It waits for the video's frame interval, up to 2 s | Over a frame | Within a frame |
| The seller's page without `MediaStreamTrackProcessor`, after three stalls of 100 ms of its audio context | The buffer between the track and the context fills, and never drains | A new source node replaces that buffer once the context has lost 30 ms | 88 ms | 13 ms |

The first four are seeded tests. The last is one run each in Chromium. In a show of 10 minutes on three shared cores, the page replaced its node 13 times. The sound followed the picture by 9 ms at the start, by 15 ms at the end, and by at most 34 ms in the medians between. An [earlier run](../browser-publisher.md#alignment) had ended at 94 ms. Other browsers were not run.

**Cost.** After a pause of WHIP's audio, with video under 3.3 fps, the audio resumes up to one frame interval late. The seller's page discards the buffered audio at a stall, which is about the time that it has lost.

**Tests.** `TestTracksAreAtMostOneFrameApartWithHalfOfTheAudioMissing` and `TestAudioKeepsItsTimesThroughAPathDelayBetweenTwoPictures` were expected failures. Also `TestAudioThatIsStampedInBunchesKeepsItsFramesAndItsTimes`, `TestAudioKeepsItsTimesThroughAPauseOrAPathDelayAtAnyFrameRate`, `publisher/test/microphone.test.ts`, and with `-measure` `TestSellerWithoutATrackProcessorStaysAlignedAfterStallsOfItsAudioContext`.

## Open

| Input | Why it stays | Expected failure |
|---|---|---|
| The video's timestamps step by 40 ms | A camera that pauses for 40 ms, while its encoder's latency falls by as much, sends the same timestamps at the same instants, and they are right | `TestTracksAreAtMostOneFrameApartAfterAStepOf40Milliseconds` |
| Every timestamp jitters by 45 ms | What remains is the video's own error. Smoothing it would mistime a camera whose frame rate varies, behind an encoder that sends at a constant rate. Not built | `TestTracksWithJitteringTimestampsAreAtMostOneFrameApart` |
| Audio jitters by 30 ms, and a tenth is missing | A gap of 21 ms is within the jitter, so only the mean of later frames shows it. Without the jitter filter the error was 42 ms, but plain jitter then cost ten times as many frames | `TestTracksAreAtMostOneFrameApartWithAudioThatJittersAndIsMissing` |
| WHIP's audio pauses for under 200 ms | Audio whose sender delays it by as much is the same input until the next sender report | `TestAudioKeepsItsTimesThroughAShortPauseWithoutAReport` |
| WHIP below 0.5 fps, with a path delay between two pictures | A longer wait for the picture would keep paused audio silent for as long | None |
| A lagging fifth rendition starts during a handover | Every track is in use at the time of its first pictures, and [the format has no sixth](loss-30-fifth-rendition.md). No further attempt was made | `TestFifthRenditionThatStartsDuringAHandoverKeepsItsTimes` |
