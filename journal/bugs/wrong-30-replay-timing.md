# WRONG-30 and LOSS-41: replays misplaced bids and gaps, and lost a frame

**Found by** the archive, record, field and follow-up testers, all models.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| One host replaced another | Times became positions by the segment's start alone | They go through the nearest frames, those of the entry's session first | `TestReplayHasEachPictureWithItsBidsAndGaps` |
| Bids came during a hold, and the host returned with media of that time | The new session started after the last bid | It starts at its capture time, after the last frame | The same |
| A pause spanned whole segments | They had no tracks, and so no gaps | They take the tracks from before the pause | The same |
| Late frames moved the show's start | Only the first segment was revised | All are | `TestBidsStayAtTheirPicturesWhenLateFramesMoveTheStart` |
| A host returned after its show had ended | The next show started 1 s before its first frame | It starts at the first keyframe, if that comes within 12 s | `TestShowAfterAnOutageOfItsHostStartsAtAKeyframe` |
| The picture size changed | Only an audio format started a segment | A video format does too, with a discontinuity | `TestSegmentStartsAtAChangeOfTheVideoFormat` |
| A pause lasted over 7 minutes (LOSS-41) | The catalog limited the jump, and the builder did not | The limit includes the time that has passed | `TestFirstFramesAfterAPauseOfOverSevenMinutesAreInTheReplay` |

The review proposed converting through `Periods`. A period has only its latest capture offset, which drifts over a long show, so the runs of the segment are used. It also proposed that only frames move the end, but a show that ends on hold must last until its last bid.

**Cost.** A timeline has a `rule_version`, and a show of an earlier release keeps its boundaries. A moved start rewrites the segments that have events.

## Overlapping hosts

**Found by** the core tester, a model. A second host started while all replicas were down and the first still ran. Up to 15 s of frames had one timestamp.

**Cause.** A late frame must not move a segment boundary, so one beyond its period's limit was put at the limit.

| Option | Result |
|---|---|
| Reserve the time when the second host's period starts | Rejected on paper: the usual replaced host has crashed, and the reserve would be a slate as long as the outage |
| Leave the overlap out | Rejected: the replay has every acknowledged frame |
| Insert segments | Rejected on paper: renumbering breaks the rule that a stored file is replaced only by a superset |
| **Keep each frame's segment, and let that segment play for longer** | Built. Timestamps are positions plus the earlier overlaps. Recordings have the same order |

With that alone, program times were wrong by the overlap for the rest of its segment, and the watch page lists bids by them. A segment now also starts where a new session does.

**Cost.** Each late frame of an overlap revises the later segments, at most those of the backlog's reach. A segment can exceed 12 s, and the target duration then rises, also in the playlist of a running show. Shows from before rule version 2 stay as they are.

**Test.** `TestOverlappingHostsPlayOneAfterTheOther` draws overlaps of up to 17 s from both sides, and saves their backlogs in any order. It failed at its first draw.

## Open

- **Pictures after a long pause follow a slate**, and cannot be decoded until the next keyframe (`TestPicturesAfterALongPauseFollowNoSlate`). Segments without video were tried in place of the slate: with 12 s of them, hls.js 1.7.5 in Chromium stalled at 6.9 s for the remaining 20 s of the run. Dropping those pictures loses acknowledged frames, and repeating their keyframe's group has them twice. What is left to try is a skipped picture, encoded for the host's own parameter sets.

## Intra refresh

hls.js takes no recovery point for a keyframe, so after a seek it went back to the first segment and stayed there. Turning `forceKeyFrameOnDiscontinuity` off for good would break seeks into a segment that starts within a GOP. The watch page turns it off for each segment whose first picture has the transport stream's random access indicator, where it changes nothing for other shows, and marks those pictures as sync samples. The picture fills in over one period, as at a live join. Other pages with hls.js still fail. Test: `TestReplayWithIntraRefreshPlaysFromALink`, which was the expected failure.

## Open GOPs

A link or a seek failed with a decode error at the first picture that names one from before its keyframe, [as live joins once had](wrong-12-open-gop-and-keyframe-zero.md). hls.js does not notice that error. The watch page now reloads at the playhead, and converts that one GOP with the live player's code. Converting the segments themselves would change the pictures of an uninterrupted decoder, so other pages with hls.js still fail. Each seek costs a reload, and closed GOPs nothing. Test: `TestReplayWithOpenGOPsPlaysFromALink`, now with six seeks.
