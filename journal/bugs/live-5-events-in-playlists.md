# LIVE-5: events silenced LL-HLS viewers on slow links

**Found by.** The clients tester, a model.

**Symptom.** At the allowed 40 KiB of events a second, the Go viewer over LL-HLS was silent throughout on a 1 Mbit/s link.

**Cause.** Five times a second, each playlist repeated 4 s of events.

**Fix.** Both players add `events_from` to their reloads, and the edge omits the earlier events. Their video playlists have none.

**Alternatives and limits.** Stock players still get every event in every version, since a playlist may not drop a date range while it lists that segment.

**Cost.** An edge compresses a playlist with events once more for each distinct position. Behind a cache, livedge's players share no playlist with stock ones.

**Tests.** `TestPlaylistOmitsTheEventsThatAViewerHas`. Both players' mock edges omit the same events.
