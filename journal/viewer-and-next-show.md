# A Go viewer that misses the end of its show (WRONG-31)

A viewer without a network for 8 s, in which its show ended and the next began, played the next show and delivered its bids. Only the last option was built.

| Option | Obstacle |
|---|---|
| The viewer compares `Session` | A takeover changes it within a show, and playlists lack it |
| The edge remembers the last entry that ended a show | A cold or another edge has not seen it |
| The edge asks the catalog before it resumes a stream | Every reconnect after a gap would wait for the replicas, when they are most likely to be unreachable |
| The edge ends a request whose `from` precedes the show | Stock players and the browser player continue into the next show by design |
| **Each entry, playlist and past event names the first index of its show** | The viewer compares that with the index at which it joined. It also bounds the request for missed events, even across a whole missed show |

A new generation must know at its first entry whether it continues a show. It names that entry only if it is sure: the session is new, and the channel has no earlier generation or the node has the notification of an end. Otherwise it keeps the value of the previous generation's last entry, which the channel's record carries. Too low a value lets a viewer continue, but too high a one would end a live show for every Go viewer. At first the field was 0 there, and a viewer played the next show if all replicas had restarted during it.

**Cost.** An optional field of up to 7 bytes in each entry, and a comment in each playlist.

**Left.** The field is 0 in a show that has had an origin of an earlier release, which writes none. In `TestViewerDoesNotPlayALaterShowOfAnOriginOfAnEarlierRelease`, every answer that the viewer can get is then the same as for a show that has continued through its outage. A viewer that passes would end each such show at a long reconnect. Only an edge that asks the catalog can tell them apart, with the obstacle above, for a case that ends with the upgrade. It was not built.

**Tests.** `TestViewerThatMissesTheEndOfItsShowDoesNotPlayTheNextOne` and its variant `AfterARestart` on real processes (that replaces an expected failure whose cutter had no earlier generation to learn from), `TestViewerThatResumesInALaterShowGetsOnlyItsOwn`, and an invariant of every simulation of the cutter.
