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

## A third pass

**Entries that one replica retains.** A scan took the first two answers, and a read two answers of "expired". A scan that reaches beyond a replica's retention now waits up to 3 s for each replica that is not silent. A read waits for a replica that has stated a longer `retention`. Waiting in every read was rejected, since each read of an archived part would take the round trip to the farthest replica. The check of event IDs does not wait, so that a slow replica delays no bid. Entries that only a silent replica retains are still omitted: otherwise no whole recording could be read while a node is lost. `TestScanOmitsNoEntryThatOnlyASlowReplicaRetains`, `TestScanOmitsNoEntryThatOnlyTheLastReplicaRetains`.

**A loss that outlasts the scan: built and undone.** A range that ended in such a gap looked ahead, in steps of 6 minutes, until the track resumed or the session ended. That gave the right cause. But if a host stopped its video for good, each range read the entries of the rest of its session, up to the live end. The recordings tester, a model, then got 503 for a range that had ended 8 minutes earlier, after a site's loss and one restart. Losing the export is worse than its wrong label. `TestRangeFarBeforeTheEndOfALongLossHasItsCause` is an expected failure again.

**A session that is lost whole cannot be reported.** The attempt gave `interrupted` to all time between the sessions of two generations. `TestSessionThatIsLostWholeIsReported` passed, and the case "show has ended" of `TestTimeBeforeANewSessionIsOffAirOnlyIfTheGenerationRecordsThatItsHostStopped` failed. Both have the same log: a show, its end, and a new session in the next generation. The attempt was undone, because it would report a possible loss after each restart between shows, for a fault that needs the loss of every copy.
