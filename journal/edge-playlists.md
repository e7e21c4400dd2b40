# Playlists and age limits at the edge

## A request without a position

A viewer that moves to another edge may ask for a playlist with no `_HLS_msn`, and must not get an older one than it has seen.

| Option | Verdict |
|---|---|
| Answer at once if the newest entry is under a second old | Two healthy sites differ by a part or two, so the playlist can go backward |
| Answer 503 while behind | ffmpeg sends no position, and would stop on any slow link |
| Wait for the first version that the origin cut after the request arrived | Chosen |

Whatever the viewer saw was cut before it sent the request, so the rule needs no threshold, only cluster time. It costs the first request the delay from the origin plus up to one part. Our own players send a position and do not wait.

The wait made gohlslib lose every second part. It fetches the hinted part, reloads without a position and fetches the next hint, so a reload that waits for a newer version skips a part.

| Way to know that a viewer has not come from another edge | Verdict |
|---|---|
| None: always answer at once | The audit's viewer, which moves between edges without a position, would see the playlist go backward |
| A tag of the node in the playlist's URI | Works through proxies. But it puts a node in a URL, breaks clients that append `?_HLS_msn=`, and stays valid when steering brings a viewer back |
| The client's address | A proxy or a NAT makes all viewers one |
| A cookie alone | Clients without a cookie jar would lose parts even with no proxy |
| The connection has just got a part that it waited for | Chosen, with the cookie for connections that carry one request. gohlslib went from 50.4% of the frames to 100% |

A proxy with a connection pool defeats the rule in both directions, and we know of no stateless remedy.

## The margin for unlisting

Nothing may be listed at 5 s of age. We started at 4.8 s and were wrong twice.

1. Push responses applied only the 6 s limit. After a partition healed, `isolated-site.yaml` recorded 39 entries listed at more than 5 s. An entry lists its parts as a playlist does, and now has the same limit.
2. In a failover with 150,000 viewers, responses took up to 300 ms from the check to the client, and 639 listings were seen at 5.05 to 5.12 s. The limit is now 4.5 s. A playlist then has only two complete segments for part of each second, whenever the pipeline takes more than about 300 ms.

A part must answer 200 until 5.5 s and never after 6 s. The same run saw a 200 at 6.2 s and a 410 at 5.43 s, so no limit avoids both under that much queueing. It stays in the middle, at 5.75 s.

## Slate or video

The choice between video and slate for a part is final on each node, and a slate lasts until the next keyframe. Otherwise a viewer could get a slate, then a frame that refers to the video it replaced. `TestFFmpegKeepsAudioWhileVideoIsLost` plays through a 10 s outage with no audio jump and no decoder error.

We first announced a rendition as available whenever the site could receive it. With a host whose uplink carried only the lower renditions, viewers stayed on the empty top one for 40 s. Availability now also follows the entries.

## Admission

Join steering by redirect would break the promise that a healthy site redirects nobody, so a client opts in with `steer=1`.

Every unhealthy edge first asked all its neighbors for their vacancy. At a cold start every edge is unhealthy: with 327 nodes each had 70 peers instead of 10, and 999 nodes never became ready. An edge now asks only within 5 s of a join, and only eight fixed neighbors.

## A channel that is created again

The window belonged to the channel's ID. After a private channel was deleted and created again as public, its last 6 s were served without a token. The edge now drops every part below the oldest generation of the current record.
