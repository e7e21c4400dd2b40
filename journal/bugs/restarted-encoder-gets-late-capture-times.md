# An encoder that restarted behind a backlog got late capture times

**Found by** the core tester, a model, as a lead. A test of the gateway reproduced it: the first picture was 1 s late.

**Cause.** The gateway answers an RTMP encoder only after its wait for the previous backlog (1 s) and for an origin (up to 2 s). An encoder that captures meanwhile sends that media in a burst. Each frame was dated before the later ones had shown how old it was.

**Fix.** The gateway already queues the first frames. It now keeps them while the capture clock is falling, and dates them by the least delayed one. They move by at most the time that the encoder has waited.

| Option, not built | Why not |
|---|---|
| Answer at once, and wait after the first frames | The gateway would not read for up to 3 s. An encoder that starts on the answer, as OBS does, would then drop frames that it sends today |
| Correct any burst at the start | A file that is sent faster than real time is the same input, and has no bound |

**On real processes,** one run each, the range up to 0.5 s after the reconnect had none of the new encoder's audio frames before the fix, and 38 after it. Viewers and the recording got every frame in both runs, and with an encoder that starts on the answer.

**Cost.** An encoder that starts with a burst is live 50 ms after its end. The queue holds at most twice the wait in media time. The burst's frames now state their real age, so the oldest may only be recorded.

**Test.** `TestEncoderThatRestartsBehindABacklogKeepsItsCaptureTimes`.
