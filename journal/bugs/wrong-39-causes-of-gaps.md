# WRONG-39: a range named another cause than the whole recording

**Found by** testers, models, and by the seeded test below.

| Symptom | Cause | Fix |
|---|---|---|
| A loss read `host_outage` in a range that started over 12 s into it | Only the number of the frame before a gap tells its cause, and the scan lacked it | Such a range looks back 6 minutes for that frame |
| A short range omitted the gap of one track | The pause had no known start, or no end | Its start is that frame, and its end that of the other track |
| The time before a derived rendition read `host_outage` | There was no other cause | `not_transcoded`, if the track has only derived frames |

**Cost.** A range that starts in a long gap reads up to 6 minutes of entries more, and answers 503 if they are unreadable. If it has under a second of that gap, it gets filler, and so another checksum than before. Readers of `cause` see a new value.

**A second pass.** The look back now continues in steps of 6 minutes to the session's start, so its cost follows the length of the gap (`TestRangeFarIntoALongLossHasItsCause`).

The log is the same whether a host was idle or sent into a cluster that was down, so neither `off_air` nor `not_saved` can be right for both. Such a gap of over a minute now reads `interrupted` (`TestIdleTimeAfterARestartIsNoLoss`). A shorter one keeps `not_saved`, since the host was sending at its start.

**Left.** A session that is lost whole after a recorded end leaves no evidence. A loss that lasts for over 6 minutes after a range reads `host_outage` there, because only the next frame's number shows it. Nothing was tried for a slow replica with a longer `retention`. Its entries are also omitted if it is fast, but is asked after two that have expired them. Expected failures: `TestSessionThatIsLostWholeIsReported`, `TestRangeFarBeforeTheEndOfALongLossHasItsCause`, `TestScanOmitsNoEntryThatOnlyASlowReplicaRetains`.

**Tests.** `TestRangesListTheLongLossesAndPausesOfOneTrack`, `TestRangeLongAfterTheStartOfALossHasItsCause`, `TestTimeBeforeADerivedRenditionIsNoOutageOfTheHost`.
