# HANG-3: the browser player was silent in the state `playing`

The player tester, a model, found silence on an audio-only link after an outage or a join, and with keyframes over 20 s apart.

**Cause.** An element clamps a seek to the range in which all tracks are buffered, and filler is appended only at the playhead, so neither moved. Trimming removed the playing video's keyframe, and with it the frames at the playhead.

**Fix.** Each seek extends the live seekable range. Trimming stops at a keyframe. Video that blocks a second skip is dropped. The state is `hold` after 700 ms without playback. The Go viewer has no element, and none of these mistakes.

**Cost.** The video buffer grows with the keyframe interval. A paused element reports `hold`.

**Tests.** `player/test/playout.test.ts`, and the first test of `player.test.ts`.
