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

The tester's case then had 4 of 60 bids 3 s from their picture. They preceded the second host's first frame, and were extrapolated from it into the end of the overlap. Such a bid now takes its time in the replaced host's period (`TestBidFromBeforeAnOverlappingHostIsAtThePictureOfTheReplacedOne`).

**Cost.** Each late frame of an overlap revises the later segments, at most those of the backlog's reach. A segment can exceed 12 s, and the target duration then rises, also in the playlist of a running show. Shows from before rule version 2 stay as they are.

**Test.** `TestOverlappingHostsPlayOneAfterTheOther` draws overlaps of up to 17 s from both sides, and saves their backlogs in any order. It failed at its first draw.

## Pictures after a long pause

A slate starts with an IDR picture, so the pictures after it that continued the host's GOP could not be decoded.

| Option | Result |
|---|---|
| Segments without video | Built. With 12 s of them, hls.js 1.7.5 in Chromium stalled at 6.9 s for the remaining 20 s of the run |
| Drop those pictures, or repeat their GOP | Rejected: the replay has each acknowledged frame once |
| Skipped pictures | Rejected on paper: the segments have no keyframe, and a seek into them stalls as below |
| **The live timeline's blank picture, as a recovery point** | Built. It is an I picture for the host's SPS that is no reference. ffmpeg decodes all 239 pictures of a clip with a pause of 14 s exactly, with and without B-frames |

The catalog marks the segments that a pause covers once the next picture is known to continue the numbers, and the builder reads the eight entries before the pause. The first version marked only closed segments, and decoded 150 of the 239: a later forced cut had divided the open one within the pause.

A decoder that starts at a blank picture outputs none, and with B-frames Chromium then failed on the host's next pictures. The watch page answers that error by a slate until the host's next keyframe.

**Cost.** A byte for each macroblock, five times a second of such a pause, and those segments are built twice. In other players, a seek into the pause has no picture or fails at once, where it formerly failed at the pause's end.

**Tests.** `TestPicturesAfterALongPauseFollowNoSlate` was the expected failure. It now draws pauses and late frames, and takes only an IDR picture for a reset. `TestReplayDecodesThePicturesAfterALongPause` uses x264, ffmpeg and Chromium.

**Interlaced video** at first kept the slate, because the blank picture was derived from a repeat. It is now encoded directly, as a frame picture. Live repeats are unchanged. Tests: `TestReplayDecodesInterlacedPicturesAfterALongPause`, which was the expected failure, and `TestBlankPicturesLeaveInterlacedPicturesIntactAndInOrder`. x264 encodes no field pictures, so their slice headers are parsed by the standard and were not tried.

**A checker that predates the blank pictures.** The record tester's checker takes any filler for a reset of the decoder, and still reports the first picture after such a pause. ffmpeg decoded all 1,818 pictures of its six replays with `-err_detect explode` and no message. A copy of the checker that accepts only filler without a reference picture found no violation in that case, nor in a soak of 120 s. Only segments without video would satisfy the original, and those stall hls.js.

**Open: a pause of over 6 minutes.** The pictures after it decode only if no segment of the pause has a slate. Its first segments are final, and cached as such, before the next picture shows whether it is a keyframe. So either final files change, or every long pause gets blank pictures. That makes seeks fail in other players in the usual case, where the host returns with a keyframe. Neither was built. Expected failure: `TestPicturesAfterAPauseBeyondTheBacklogReachFollowNoSlate`.

## Keyframes over 12 s apart

After a seek, hls.js goes back one segment at a time. Its log shows that it counts each one without a keyframe as a parsing error, resets the media, and then loads nothing after the keyframe's segment. The watch page was made to advance hls.js's private `backtrackFragment`. It then buffered 0 to 23 s and from 31 s on, and skipped the linked 25 s, so that was dropped.

The watch page now uses only public calls. At that parsing error it fetches the earlier segments until one has a keyframe, reloads the replay there, stays paused until the target is buffered, and seeks to it. Two attempts failed first. A `stopLoad` in the error's listener had no effect, because hls.js sets its state afterwards. With a delay of 150 ms for each request, hls.js skipped to later buffered media during the search, so the page now empties the buffer.

**Cost.** Such a seek loads all media since the keyframe, and shows an earlier picture meanwhile. Other seeks are unchanged. **Tests.** `TestReplayWithDistantKeyframesPlaysFromALink`, which was the expected failure, and `TestSeeksInAReplayWithDistantKeyframesShowTheirPictures`.

**Open.** The search ends 60 s back, where hls.js removes media. Other pages with hls.js still fail: only a keyframe in each segment would help them, which needs a transcoder. Expected failure: `TestStockPlayerSeeksInAReplayWithDistantKeyframes`.

## Intra refresh

hls.js takes no recovery point for a keyframe, so after a seek it went back to the first segment and stayed there. Turning `forceKeyFrameOnDiscontinuity` off for good would break seeks into a segment that starts within a GOP. The watch page turns it off for each segment whose first picture has the transport stream's random access indicator, where it changes nothing for other shows, and marks those pictures as sync samples. The picture fills in over one period, as at a live join. Other pages with hls.js still fail. Test: `TestReplayWithIntraRefreshPlaysFromALink`, which was the expected failure.

## Open GOPs

A link or a seek failed with a decode error at the first picture that names one from before its keyframe, [as live joins once had](wrong-12-open-gop-and-keyframe-zero.md). hls.js does not notice that error. The watch page now reloads at the playhead, and converts that one GOP with the live player's code. Converting the segments themselves would change the pictures of an uninterrupted decoder, so other pages with hls.js still fail. Each seek costs a reload, and closed GOPs nothing. Test: `TestReplayWithOpenGOPsPlaysFromALink`, now with six seeks.

**A pause within a backlog,** found by the last tester, a model, in 6 of 6 channels: the replay had the slate in place of the grey pictures, so the pictures up to the next keyframe did not decode. One backlog run spanned the pause, and the catalog finds pauses only between runs. A second without a picture now ends a run (`TestNoBacklogRunSpansAPauseOfItsVideo`), and ffmpeg decodes all six replays. A backlog at 1 fps or less gets one run for each picture.

**A bid at a change of hosts.** The record tester's case, with hosts 100 ms from their origin, finds 1 of 268 and 1 of 275 bids at the first audio of the new host, against 26 of 240 at commit 5237dcef. The first was 0.64 s after that audio's capture. The case held once at commit e4710d8a. The cause was not traced.
