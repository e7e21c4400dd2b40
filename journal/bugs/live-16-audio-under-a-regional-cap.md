# LIVE-16: audio broke down under a cap on the host's region (fixed from about 0.25 Mbit/s up)

**Found by** the testers of the web pages, models. One ffmpeg host sent 900 kbit/s with 64 kbit/s of audio by RTMP, and its region was capped at 0.3 Mbit/s. Audio had silences of 2 to 7 s until the heal, and the origin moved back and forth.

The guess was that the gateway's video competes with its audio. That was the last of several causes. They were traced with each link's rate, throughput and queue, sampled every 0.4 to 1 s in `livedge up`.

| Cause | Evidence | Fix |
|---|---|---|
| A pacer kept at most 100 ms of debt. Below 100 kbit/s one packet takes longer, so each acknowledgement cancelled the wait | A link with a rate of 57 kbit/s sent 115. Both links stayed in one drain for the whole cap, with the queue full | The debt is also bounded in bytes |
| A link padded, or sent backlog, in a drain that had no effect | 22 to 34 kbit/s of padding beside 15% loss of audio | It sends neither then |
| The follower that forwards entries was chosen by the shortest round trip, which a standing queue makes random. And one link that admitted video doubled the audio | The links' audio demand alternated, and audio waited at the sender for the floor to follow | The relay stays, and serves while both links shed any live video |
| One prompt ping made a replica "reachable", so an origin with late video left the region after 30 s. The gateway's own node then took it back | The moves came 31 s after each election | A standby that has had a queue since media became late is not reported, in Go and TypeScript |
| The new origin got a video window of 256 KiB, 7 s of the cap | The old connection sent for 10 s after the origin had returned | After starved video, the window starts at its minimum, in Go and TypeScript |
| Audio's floor left out the headers of small datagrams, and a padding link with 10 packets a second saw the queue late | Audio at its floor of 100 kbit/s, beside 150 of padding | A least headroom of 24 kbit/s, and a threshold that is lower by the packet interval. In simulation the latter halves audio's p99 at 0.3 Mbit/s, from 603 to 288 ms |
| A full queue of 1 s passed for a long path, which removed the limit | The rate was unlimited every 3 s | After a gradual rise, a long path needs 4 s and not 0.6 s |
| A rendition that barely fits was admitted whenever the share touched its demand | 28 stops a minute in simulation at 1 Mbit/s | A margin after failed raises: 1.4 stops a minute |

## Results

Each figure is one run of 40 to 70 s with `livedge up`, on three cores of a busy machine. A hold is the viewer's own report.

| Host and cap in Mbit/s | Before | After |
|---|---|---|
| RTMP, 0.3 | Silences of 4.9 and 6.0 s, three moves | No move, longest hold 0.2 s |
| RTMP, 0.2 | | No move, longest hold 0.4 and 0.9 s |
| RTMP, 0.3, queue of 1 s | | One hold of 2.4 and 2.8 s at the onset |
| SRT, viewers in three regions, 0.25 and 0.3 | | No move. Several holds, the longest 1.2 s |
| The same, 0.22 | | One hold of 3.3 s |
| Native, 12 viewers, 0.25 and 0.3 | | No violation in `livedge bench` |

WHIP was not run. It uses the same gateway and publisher as RTMP and SRT.

## What failed, and what is open

- **Twice the audio bitrate is not enough for a region with one channel.** At 0.18 Mbit/s the audio link sent 124 kbit/s, and idle links 65: heartbeats, acknowledgements, Raft and reports. That fixed cost does not grow with the channels. Longer intervals for acknowledgements would gain an estimated 30 kbit/s, which does not reach 128, and longer heartbeats would slow every failover.
- A later count by link, under a cap of 0.16 Mbit/s, gave 62 kbit/s for the region's controller, registry and two edges, and 98 for the one link with audio. The regional node's other links took 29. About 30 links each send 1 to 12 kbit/s, so no single change closes the gap. The expected failure had come to pass with its 8 links, and now has 18, whose traffic matches that count.
- The longer intervals were then built as an experiment: acknowledgements every 60 ms and heartbeats every 300 ms, which makes a silence take 0.9 s to detect and not 0.3. With a native host in the capped region and viewers elsewhere, the table below gives one viewer's audio in 25 s, from one run each. At 0.128 Mbit/s it fails either way, so the change was dropped. What remains is the count above: the audio's own link takes 98 of the 128 kbit/s, and the region's other links 91.

  | Cap in Mbit/s | Audio played, s | With longer intervals | Longest silence, s | With longer intervals |
  |--:|--:|--:|--:|--:|
  | 0.128 | 4.4 | 6.7 | 8.8 | 9.3 |
  | 0.16 | 22.5 | 22.9 | 1.1 | 1.2 |
  | 0.2 | 23.2 | 23.3 | 1.0 | 0.8 |

- A margin on the whole budget would have cost every large link up to 30%. It applies only to steps of 30% or more of a link's demand.
- The first margin applied to every later raise, also of lowest renditions. One run of `capped-region` then had 410 s of audio-only viewing. With the margin on the failed step alone, three runs had 198 to 246 s and a bitrate share of 0.81 to 0.84, alternating with 185 to 363 s and 0.79 to 0.84 for 5237dcef. Twelve simulated seeds showed no difference between the three versions.
- At 0.4 to 0.5 Mbit/s the lowest rendition still stopped up to four times in a run's 70 s, before both links had their margins.
- The onset of a cap with a deep queue is [LIVE-5](live-5-deep-queue.md).

## Cost

- After a failed raise, a link of few channels can stay one rung lower for a minute or two, although the next would just fit.
- While both links to the followers shed video, the second follower gets entries one hop later.
- An origin after starved video needs about 1.25 s to reach a window of 64 KiB.
- A path that becomes over 720 ms longer in five or more steps carries video again 3.4 s later.

## Tests

`TestAcknowledgementsDoNotRaiseTheRateOfANarrowLink`, `TestLinkRarelyPadsAQueueThatAudioFills`, `TestLinksBehindANarrowCapKeepAudioAndSettleOnOneCutoff`, `TestRoundTripThatRoseGraduallyIsALongPathOnlyAfterSeconds`, `TestOneFollowerForwardsEntriesWhileBothLinksShedVideo`, `TestStandbyThatHadAQueueWhileMediaIsLateIsNotReported`, `TestOriginAfterStarvedVideoStartsWithTheSmallestVideoWindow`, and the twins of the last two in `publisher/test/frame-publisher.test.ts`. Expected to fail: `TestRegionWithOneChannelKeepsAudioAtTwiceItsBitrate`.
