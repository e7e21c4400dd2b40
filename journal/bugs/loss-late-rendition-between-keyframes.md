# A rendition that started between the others' keyframes displaced pictures

**Cause.** Each track changed its source at the new source's keyframe, by itself. With N sources on N tracks, a picture is lost whenever two tracks carry one source. A source can enter a track only at its own keyframe, so an exchange without a loss needs coinciding keyframes or one more track. No order of handovers avoids that.

**Fix.** During a handover the router merges all sources by decode time. A track changes only if another carries its former source by then. One source of a cycle that does not close is also written to `v4`, with the new `Publisher.RecordFrame`, which sends it as backlog only.

| Option | Why not |
|---|---|
| The spare track is live | It would be the lowest rendition with the highest bitrate, slow viewers would step down to it, and stock players that joined then would keep a dead variant |
| Replay the displaced keyframe interval on its new track, 100 µs apart | All tracks could change at once, also with five renditions, but recordings would repeat pictures at wrong times |
| Keep the order of arrival unless keyframes coincide | That is [LIVE-13](live-13-late-rendition.md) |

**Cost.** Without coinciding keyframes the order is right after up to one interval for each rendition, instead of one.

Five renditions are [LOSS-30](loss-30-fifth-rendition.md).

**Tests.** `TestLateRenditionsTakeTheirRanksAndLoseNoPicture` failed with "pictures of the width 480 that no track has". `TestRenditionThatStartsBetweenKeyframesIsRecordedWhole` has ffmpeg over SRT.
