# LOSS-10: a new generation discarded lagging audio

**Found by** a model that worked on exports, in a simulation. With a lag of 2 s, 0.57 s of resent audio was never saved.

**Cause.** A resumed session waited only 700 ms for a declared track, and not at all at a break. The audio then preceded the timeline's start.

**Fix.** While the frames are hidden from viewers in any case, it waits up to 3 s.

**Test.** `TestLaggingAudioThatIsResentToANewGenerationIsSaved`.
