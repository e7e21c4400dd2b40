# Returning to the site of the join

A tester, a model, degraded a site for 25 s. Twelve minutes later all its viewers still played from another site, because nothing moved them back. The browser player also took its next channels there.

| Option | Verdict |
|---|---|
| The serving edge sends its guests back | Not built. It does not know where a viewer joined |
| The viewer reconnects to its site with its position | Not built. A reconnect bypasses admission, and new joins may have filled the site |
| The viewer asks its site as a new join, and moves only if that is healthy and has every track | Chosen. A refusal costs one request, and the old streams stay open until the new ones have caught up |

The first delay is 60 to 90 s, and doubles with each attempt, because a site behind a capped link looks healthy while it is empty. That delay was chosen, not measured. In virtual time against mock edges, the Go viewer returns with no gap in audio or video, and the browser player without leaving the state `playing`. No scenario has sessions and a fault long enough to show the return under load.
