# LOSS-10: a break with a lagging track lost frames in a stall or a failover

**Found by** a verifying tester, a model, and then by a sweep of the cutter's simulation over breaks, lags, stalls and failovers. On real processes, 4 of 16 hosts with a lag of 2 s and a change of sample rate in a stall lost 30 to 90 frames. None does now.

| Cause | Fix |
|---|---|
| A break waited for a lagging track in real time, so it gave up when the uplink stalled | It waits in media time |
| The last entries before a hold or a break repeated the picture of lagging video, whose frames then had no slot | They leave the slots open |
| Only video slots stayed open across a break, and a new origin closed them after a jump | Each slot knows its mapping. One function, `addToMapping`, places late frames of either track on either origin |
| A frame from before a break that had no slot made another break | It continues the new mapping at its capture time |
| A forward jump of 2 to 3 s in a backlog looked like a wrong capture time, because it ended near the lead | The comparison is with the track's first open slot |
| A new origin took late video for a backward jump | Its estimate of the last decode time counts only if the capture offset agrees |
| A new origin put a keyframe into a late part that was already saved without it, and discarded it | A saved part takes no more than its size |

The sweep drew 30,000 cases and left out backward jumps of under 1.5 s. 1,493 failed before, 1,265 of them with lost frames. 21 fail now: 3 lose up to five frames, 1 has a wrong acknowledgement, 4 misdate video by 137 ms, and 13 lack a repeated picture after a failover at 2 fps, as before. Two of the three are new, with a jump that is exactly between two roundings.

**Cost.** If a host falls silent while a break waits, its frames after the break are saved when it returns or the show ends. Viewers of lagging video get the slate up to 1 s earlier before a hold. No format changes.

Small backward jumps and rounding have [a later fix](loss-10-failover-after-a-jump.md). The tester's loss of 43 audio frames on an uplink of 12 kB/s was not reproduced, before or after this change.

**Tests.** `TestBreakWithLagStallAndFailoverLosesNoFrame` (94 of its 400 seeds fail without the fix), `TestFailoverAfterAJumpThatOvertakesVideoKeepsItsParts`, `TestFailoverAtAChangeOfPictureSizeInABacklogLosesNoFrame`, `TestVideoThatIsLateAtAFailoverMakesNoDiscontinuity`.
