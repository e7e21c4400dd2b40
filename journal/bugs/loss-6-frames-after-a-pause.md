# LOSS-6: saved frames after a pause were dropped

The hosts and history testers, models, found frames missing up to the next keyframe.

**Cause.** A slate, or the end of a show, made the following frames undecodable.

**Fix.** The export looks ahead and keeps the last picture if the next frame continues it, by frame number or, in late parts, by H.264 `frame_num`. That number wraps, so a hole of an exact multiple of its period goes unnoticed. Checksums of such recordings change.

**Test.** `TestExportHasEveryFrameAroundAPauseOrAnOutage`
