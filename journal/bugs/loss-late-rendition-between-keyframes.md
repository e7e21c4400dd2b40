# A rendition that started between the others' keyframes displaced pictures

**Cause.** Each track changed its source at the new source's keyframe, by itself. With N sources on N tracks, a picture is lost whenever two tracks carry one source. A source can enter a track only at its own keyframe, so an exchange without a loss needs coinciding keyframes or one more track. No order of handovers avoids that.

**Fix.** During a handover the router merges all sources by decode time. A track changes only if another carries its former source by then. One source of a cycle that does not close is also written to `v4`, with the new `Publisher.RecordFrame`, which sends it as backlog only.

| Option | Why not |
|---|---|
| The spare track is live | It would be the lowest rendition with the highest bitrate, slow viewers would step down to it, and stock players that joined then would keep a dead variant |
| Replay the displaced keyframe interval on its new track, 100 µs apart | All tracks could change at once, also with five renditions, but recordings would repeat pictures at wrong times |
| Keep the order of arrival unless keyframes coincide | That is [LIVE-13](live-13-late-rendition.md) |

**Cost.** Without coinciding keyframes the order is right after up to one interval for each rendition, instead of one. Five renditions leave no spare track, and still lose up to one interval.

**Five renditions (LOSS-30, open): order and completeness exclude each other.** A recording has five video tracks, each with one picture for an instant. While five sources send, every track must carry a different one, or a picture is lost. A source can enter a track only at its own keyframe, because its other pictures cannot be decoded there. Its former track must be entered by another source at that instant, or five sources would have four tracks. A lossless change is therefore a cycle of sources with coinciding keyframes. With equal intervals and different phases there is none, so the fifth source stays on `v4` for good, or something is lost.

| Choice | Cost |
|---|---|
| **Exchange the tracks** | Once, at most one keyframe interval of each displaced rendition, at instants for which the other four are saved |
| Keep the order of arrival | For the rest of the show, slow viewers step down to a higher bitrate |
| Only record the fifth source | For the rest of the show, no viewer gets it, even if it is the best one |
| A sixth track for recordings | A ninth track value. Track sets are one byte in entries and subscriptions, and a Start has eight numbers, so nodes and hosts of earlier releases could not take part |

An encoder avoids the loss by declaring its renditions before the first frame, or by aligning their keyframes.

**Tests.** `TestLateRenditionsTakeTheirRanksAndLoseNoPicture` failed with "pictures of the width 480 that no track has". `TestRenditionThatStartsBetweenKeyframesIsRecordedWhole` has ffmpeg over SRT.
