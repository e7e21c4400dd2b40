# WRONG-40: clients that follow hints skip parts (open)

**Found by** the fixer of [WRONG-4](wrong-4-playlist-goes-backward.md), a model, as its cost.

**Cause.** Such a client fetches only the hinted part, and reloads without a position. It skips a part whenever the reload returns a playlist with a later hint.

**Without cookies.** A reload on a pooled connection from a viewer that has just left another edge has the same bytes as one from the viewer that got the hinted part. An answer at once moves the first one's playlist backward, and a wait makes the second skip. Both were built: the first was WRONG-4.

**On a long path.** gohlslib needs two round trips for each part of 200 ms, so from 100 ms on it cannot fetch them all, whatever the playlist says. It showed 51% of the frames at 150 ms, in one run.

| Option, not built | Why not |
|---|---|
| Omit the hint, so that it reads whole segments | It chooses its mode at the first playlist, before the edge knows the path. Every such client would be 3 s later |
| Hint a URI for all parts since the client's last one | Playlists would differ between viewers, and a part's URL would not have one content |
| Answer once a chunk shows that the next part was still open | It helps only while the host's delay and the round trip together are under 200 ms |

**Tests.** `TestReloadWithoutCookiesAfterAHintedPartDoesNotWait` and `TestGoHLSLibSkipsNoPartOnALongPath` are expected failures.
