# WRONG-8: a viewer missed the events of a long outage

**Found by.** The player tester, a model.

**Symptom.** A 6 s outage lost 4 of 24 bids on each protocol, and three pauses of the watch page lost 19 of 59. The Go viewer over LL-HLS got nothing of a show without audio.

**Cause.** Events travel in entries, and no live URL returns an entry after 4.5 s. Over LL-HLS, the Go viewer took its clock and its events from the audio playlist alone.

**Fix.** `GET /live/{channel}/events` returns the events of the last five minutes, which the edge reads from the replicas. Both players request those of each hole in their entries, and hold later events until they have them. Without audio, the Go viewer follows the slate's playlist, as the browser player does.

Two testers, both models, broke the first version. A new generation starts at or before the capture time of the old one's last entries, so a hole across generations now reaches from 5 s before it until now. With a region partitioned, 11 of 18 viewers got the missed bids after newer ones: they asked the cut-off edge that they were leaving, held later events for less than its timeout, and a healthy edge read one block of a channel at a time.

A connection for each page made `TestViewerBacksOffDuringALongOriginOutage` fail in 2% of its runs, so the Go viewer keeps one for all pages.

**Alternatives and limits.** A longer memory at the edge fails for an edge that the viewer has just moved to, or that closed the channel when its only viewer left. Events that are older than five minutes, or of a channel that an operator has ended, are only in the recording. Stock players get only the listed events.

**Cost.** A new URL, and a new call from edges to regional nodes. After a hole, events are late by a round trip for each 10 s of it. If the replicas cannot be read, live events wait 6 s, and the missed ones come out of order. A channel that is made public exposes the events of its last five minutes.

**Tests.** `client/viewer_event_recovery_test.go`, `internal/node/edge/serve_events_test.go`, `TestViewersGetTheEventsOfALongOutageFromTheReplicas` and `player/test/player.test.ts`.

**Later finds.** The clients tester, a model, found two more cases. On a slow link, a 10 s page of a busy auction never arrived within its timeout, and its retries delayed the audio. Pages now end at 16 KiB and are compressed, which costs more round trips (`TestEventPagesAreSmallEnoughForASlowLink`). The browser player requested missed events only during a live show, so one that was stopped across the end emitted the last ones in the next show. It now requests them when a join finds no show (`player/test/player.test.ts`).

That tester also found that viewers who wait for a show lost the bids between its start and their next attempt to join. Both players now treat that time as a hole, at the cost of one request (`TestViewerThatWaitsForAShowGetsItsFirstEvents`).
