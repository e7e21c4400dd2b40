# HANG-26: a paused Opus converter blocked its channel and the node's shutdown

**Found by** the tester of sources, a model, with SIGSTOP. Viewers got 0 of the next session's 450 pictures, and the node ignored SIGTERM.

**Cause.** The audio goroutine blocked in a write to ffmpeg. The session waited for that goroutine before it reached the converter's only timeout.

**Fix.** The converter kills ffmpeg when a write takes 5 s, or when over 1 s of input has had no output for 5 s. The second rule is needed because quiet audio takes minutes to fill the pipe. The session then ends with the cause, as after a crash of ffmpeg.

**After.** 450 of 450 pictures, and the node exits.

**Cost.** A machine that starves ffmpeg for 5 s ends the session.

**Test.** `TestPausedFFmpegEndsTheConversion`.
