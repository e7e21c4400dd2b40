# One clock for WHIP

**Problem.** [WRONG-29](bugs/wrong-29-whip-sound-leaves-its-picture.md): three mechanisms corrected one pause.

**Decision.** Arrival times decide steps and pauses. Reports decide only the offset of video from audio, and never move audio. The estimator skips its repairs for WHIP (`HasFinalDecodeTimes`).

- A pause is the delay that a track has gained in one step and keeps, minus what the other tracks have gained.
- A report counts if it is the track's first or agrees with its predecessor, if the other track has reported since the last contradiction, and if the result is plausible against the arrivals.

None of these alternatives was built, so they have no numbers:

| Option | Why not |
|---|---|
| Pass capture times to the gateway, which bypasses the whole estimator | WHIP would need its own correction of drift and queueing. Keeping the estimator's last stage gives both |
| Leave the estimator's repairs on | It takes a correction by reports for a step, and undoes it |
| Compare each report's wall clock with its arrival | Jitter forces a tolerance of hundreds of milliseconds, and smaller steps pass. Two reports of one track can be compared within 25 ms on any path. The comparison remains as a coarse check between tracks |
| Drop the frames that ffmpeg holds at a pause | It loses about 60 ms of sound at each |
| Validate Opus packets in Go | It would miss what only the decoder rejects |

**What failed.**
- A window of 1 s for jittery links took a backlog with a second stall for a pause. It now applies only after 2 s of holding.
- The resampler starts at the first decoded packet, so an invalid first one moved the sound by 20 ms. The input now starts with silence.
- The seeded test showed that a packet of 40 ms in a slot of 20 ms is valid for ffmpeg, and moved the sound by up to 120 ms for good.

**Limits.** [One report now suffices](bugs/loss-44-source-protocols.md) if the arrivals confirm it. Otherwise an audio pause under 200 ms, or stopped video timestamps under 3 s, stay wrong until two reports have arrived, which takes up to 10 s with Chromium. So does a sudden lasting delay of the path, if no picture arrives within 0.5 s: it is taken for a pause. Without reports they stay wrong. One wrong video timestamp within 250 ms is kept, which the estimator used to repair.
