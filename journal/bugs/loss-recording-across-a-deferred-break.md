# A recording omitted acknowledged pictures after a deferred break

**Found by** the clients tester, a model. An encoder restarted in an outage, and the replicas restarted during the backlog. 59 acknowledged pictures were missing, in 6 of 6 channels of a rerun. Other timings repeated audio.

**Cause.** The earlier generation defers the break to the end of its hold entries, which adds up to one part to its timeline. The later generation is laid out by the entries after that break, so it is off by that much against the entries before it. The export took equal positions for equal frames, and dropped a picture that the others depended on.

**Fix.** Across such a break, the export orders frames by capture time, and drops a frame of the host only if the other generation has the same bytes. The tester's cases now pass in 23 of 23 channels.

**Test.** `TestResendAcrossADeferredBreakHasEachFrameOnce`.

**Still open.** Between the jump and the break, audio from one generation and video from the other can be one part apart: 0.12 s in 1 of 31 further channels. One shift cannot fit both sides of the break. A second shift was not built, because it opens a hole within consecutive pictures. `TestGenerationsAreAlignedBeforeADeferredBreak` is an expected failure of LOSS-10.

## An encoder that restarts without audio

The core tester, a model, found repeated or missing pictures in this case: 15 of 16 channels in a rerun. The export checks a resend against capture times by counting the frames of the first track. That was the audio, which had none, so the later generation was appended and not overlaid. It now counts the first track that has frames, and all 16 channels pass. `TestResendWithoutAudioFramesStartsInTheBacklogOfTheEarlierGeneration`.

**Still open.** In the tester's rerun no picture was missing, but 1 of 36 channels repeated 8 to 13. The cause is unknown, and the case has no test.
