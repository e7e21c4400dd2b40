# WRONG-50: a bid removed the audio from a range inside an outage

**Found by** the core tester, a model. A range within a host's outage that had a bid gave a file without an audio track or its gap, and 404 for `rendition=audio`.

**Cause.** No entry covers such a range, so a track took its configuration from the frames after the outage. That applied only to a range without media, and an event counted as media.

**Fix.** Events are counted separately. The new test found a second case: if the host never returns, no frames follow. A track then takes the configuration from the event's entry.

**Cost.** The files of such ranges gain a track, and so have another checksum than before.

**Tests.** `TestRangeWithAnEventInAnOutageHasEveryTrack` failed for each case before its fix. The tester's case has no violation in 4 checks.
