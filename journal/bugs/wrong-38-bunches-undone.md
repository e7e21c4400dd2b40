# WRONG-38: the fixes for bunches and for gaps of two frames made other audio worse

**Found by** the tester of [those fixes](wrong-38-remaining-misalignments.md), a model. An RTMP encoder stamps its audio when it leaves. After one stall of 400 to 1,500 ms, the sound was that far behind its picture for 2 to 3 s. Bunches from a slow audio clock settled 57 to 76 ms early.

**Cause.** The frames after a stall are 1 ms apart, so they counted as a bunch, and did not count towards the run that confirms a step. The drift of a bunch was measured at its last frame. The grid also took a clock's correction of about two frames for a gap.

**Options.** Each ran the tester's 6,940 modelled inputs against e4710d8a, which precedes the fixes. An input is worse if it loses over two more frames, or if its error rises by over 10 ms to over 33 ms.

| Option | Worse | Better |
|---|--:|--:|
| Both fixes | 601 | 2,361 |
| Bunches count only if they recur within 12 frames. That ends the regression after long stalls | 506 | 2,354 |
| Also, drift is measured at a bunch's first frame | 1,071 | 1,757 |
| Recurring bunches only turn the jitter filter off | 643 | 56 |
| Only the fix for gaps | 10, all stalls of 118 to 126 ms | 0 |
| **Neither** | 0 | 0 |

**Fix.** Both are undone, since no option kept every input as good as before. All 6,940 results now equal those of e4710d8a. The second option is the best start for another attempt.

| On real processes, one run each | With the fixes | Now |
|---|---|---|
| A stall of 700 ms | 512 ms off for 2 s, 4 frames discarded | 171 ms for 1 s, 28 frames |
| A stall of 1,500 ms | 1,323 ms for 3 s, 5 frames | 1,173 and 320 ms for 1 s each, 66 frames |
| Bunches of four, from a clock that is 0.3% slow | 73 ms (p90) | 56 ms |

**Cost.** The earlier bugs are back: audio that is stamped in bunches is 21 to 85 ms off, and audio that lacks two of every four frames is 42 ms off. A stall again discards about as much audio as it lasted.

**Tests.** `TestAudioThatIsStampedAfterAStallRealignsWithinOneSecond` measured 1.5 to 2.7 s, and now 0.15 to 0.34 s. `TestAudioThatIsStampedInBunchesKeepsItsFramesAndItsTimes` and `TestTracksAreAtMostOneFrameApartWithHalfOfTheAudioMissing` are expected failures, with unchanged inputs and limits.
