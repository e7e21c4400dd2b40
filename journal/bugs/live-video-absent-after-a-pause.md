# Viewers had no video after a pause of the regional tier (fixed)

**Found by** the overload developer, a model, in 3 of 21 runs with a pause of 60 s (`recovery-pause` and variants of it). Viewers of one or two channels played only audio for the remaining 40 s. Every frame was saved.

**Cause.** Both players. A viewer that was not playing predicted its playhead's index from the age of its last audio. That holds when the viewer is cut off, but a paused origin writes no entries: it continues at the next index, with a discontinuity. A video request made before the first new audio therefore asked for `video_from` about 290 parts ahead, and the edge correctly waited for that part. One status message with other renditions was enough to cause the request, which is why all viewers of a channel could be hit together.

**Wrong guesses.**
- The cutter, the replica's hub and the host's video lane, because both sites were affected.
- Parts that did not reach the site, because two reports had about 200 gaps with the cause `upstream`. The report counts a run of gaps once, so that number was unrelated.
- Thirteen runs with dumps of every hub's state showed only shedding under overload. The cause came from reading the code for a state that lasts about as long as the pause.

The viewer's mock edge could not show it, because its index is a function of time.

**Fix.** A started viewer that is not playing continues at its next audio part. A join predicts at most 1.8 s ahead. After a viewer's own outage audio resumes first, so the prediction had saved at most four parts of video.

**Tests.** `TestViewerRequestsNoVideoFarAheadOfItsEntriesWhileTheOriginIsPaused` asked for part 205 against a newest of 62. `scenarios/reconnect-during-pause.yaml` had 12 of 12 viewers without video before the fix, and passes with it, in one run each.
