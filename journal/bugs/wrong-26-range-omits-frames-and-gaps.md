# WRONG-26: a range omitted acknowledged frames, and hid the gap in which it ended

**Found by** the core tester and the auction tester, models. After an outage of the origin, a range lacked up to 9 s that the whole recording had, with status 200, or answered 404. A range that ended in an outage had `"gaps": []`, so a close lay at a picture 4 s older.

**Cause.** An export knew only the entries captured from 12 s before `from`. The hold entries that a new origin writes have the capture time of the outage's start, and carried late frames from its end. Gaps were written only in front of a later frame of the range.

**Fix.** An entry can hold frames of any time until it was written. If the scan's first entry was written after the scan's start, the export looks back up to 6 minutes for the last entry that was not. That works for stored logs and archives. The summary also keeps each track's first frames after the range, which the scan already read. With those two neighbours, both ends of a range get the filler and the gaps that the whole recording has there.

Walking back by index in the replicas' reader would cost less, but the archive selects by time and would have needed its own rule. Giving the writer the next frame as a sentinel was rejected: it changes the last picture's duration, and so the checksum of every range.

The first version chose the last run by its first frame, so resent frames that overlap gave a false `not_saved`. Seeds 321 and 1392 of `test/frames` showed it (`TestResentFramesAtTheEndOfARangeAreNoLoss`).

The tester of the fix, a model, found that a range with under 1 s of one track's pause still listed no gap. The length of the whole pause now decides (`TestRangeListsTheGapOfOneTrack`, which failed first). Such a gap gets no filler: with it, the file was no prefix of the whole recording, and `TestManagementAPI` failed.

**Cost.** Each scan reads 4 s more. A range that starts off air or after an outage reads up to 6 minutes of entries once more, and answers 503 if those are unreadable. A range that starts or ends in an outage gets filler, so its checksum differs from that of 5237dcef. Other ranges keep theirs.

**Left.** A range that starts over 12 s into a gap calls it `host_outage` even if frames were lost there. In data of 5237dcef, late frames that are over 6 minutes younger than their entry are only in ranges that include the entry.

**Tests.** `TestRangeListsTheGapsOfTheWholeRecording`, `TestRangeHasTheLateFramesOfEntriesThatPrecedeIt`, `TestRangeOfSparsePicturesEndsWithoutAGap`.
