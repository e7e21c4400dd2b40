# HANG-23: a host that was 2 s late gave push viewers nothing

**Found by** the delivery tester, a model. Media arrived, and neither player played it or delivered a bid.

**Cause.** Audio over 1.8 s old started only after 130 ms without an arrival, which was meant to find the end of a burst. Parts leave such a pause, and chunks never do. Every playout test used parts.

**Fix.** The 130 ms run from the arrival that completes the 2 s wait, whatever arrives in them. A burst still restarts the wait, because its audio is newer. A seeded test of ages, span lengths and jitter then showed three more states of the kind:

| State | Before | Fix |
|---|---|---|
| Late audio in bursts 1.5 s apart, or catching up slowly | Each pause or gain restarted the wait, without end | Nothing restarts it after 6 s. The target covers the jitter of a path that is later than 1.38 s in all ten periods |
| An age that wavers around 1.8 s | 3.4 s of 27 played, at 1.7 s plus up to 150 ms | Once the target exceeds 1.8 s, a stall counts as late: 26.8 s of 27 |
| A stall of the browser player during late playback | Another wait of 2 s | It resumes after 130 ms, as the Go viewer does |

Raising the limit for a steadily late path, without any wait, would avoid the 2 s of silence. It was rejected because audio over 2 s old would then play while the promise on silence could still be kept.

**Cost.** A path between 1.6 and 1.8 s with jitter can have a few waits of 2 s.

**Tests.** `TestSteadilyLateAudioPlaysWhateverItsSpans`, `TestLateAudioPlaysIfItArrivesInBurstsOrCatchesUpSlowly`, and "audio that is always … old plays" in `player/test/playout.test.ts`. The playout tests of both players run with parts and with chunks.
