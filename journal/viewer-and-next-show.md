# A Go viewer that misses the end of its show (WRONG-31, open)

A viewer without a network for 8 s, in which its show ends and the next begins, plays the next show and delivers its bids. `TestViewerThatMissesTheEndOfItsShowDoesNotPlayTheNextOne` shows it over push and LL-HLS. The options below come from reading the code, and none was built.

| Option | Obstacle |
|---|---|
| The viewer compares `Session` | A takeover changes it within a show, and playlists lack it |
| The edge remembers the last entry that ended a show | A cold or another edge has not seen it |
| The edge asks the catalog before it resumes a stream | Every reconnect after a gap would wait for the replicas, when they are most likely to be unreachable |
| Each entry names the first index of its show | Preferred. The edge ends a request whose `from` is lower. It changes the entry's format, and a new generation must know at its first entry whether it continues a show |

Each also needs the last event sequence of the ended show: after an end, the viewer asks for missed events without an upper limit, and gets the next show's.
