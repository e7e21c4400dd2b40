# Skipped frames had no signal (fixed)

**Found by** the checker, as `P3.skip` in 2 of 13 runs of `recovery-pause` with a history: "2 host frames are missing before part audio/77, with no filler and no signal".

**Cause.** The history showed a change of origin at that part. The host had had no acknowledgement for 2 s, so it resumed 200 ms before its live point, which was two frames after the end of the saved timeline. The cutter put silence in their positions and marked the part as present. Any skip of under about 400 ms did that, and so did one of video that ended at a keyframe. The frames were saved as backlog.

**First guess.** A lost item in distribution. The part's own time range, which started two frames before its first host frame, ruled that out.

| Option | Result |
|---|---|
| Let the checker accept silence inside a part | Hides the gap from players too, and P3 requires a signal |
| A flag in the entry | Every player and the playlists would need it |
| Cut at both ends of the skipped time | Chosen. The entry between them lacks the track, which players already understand. It costs up to two short segments for each skip |

Silence for a slow audio clock stays inside parts, because no frame number is missing there.

**Test.** `TestFramesThatTheHostSkipsAreSignalledByAnEntry`, with 594 combinations of frame rate, start and length. The first one failed before the fix.
