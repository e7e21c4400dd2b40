# LIVE-23: bids over the quota blocked the close and other channels' audio

**Found by** the auction tester, a model. With the origin's region capped at 2 Mbit/s and 300 bids a second of 1.5 kB from another region, 6 of 8 closes got 503, and another channel held for up to 2.3 s.

**Cause.** Every call of up to 16 KiB was Control: one ordered queue ahead of audio, whose rate follows its own demand whatever the path does. A second cause was found while fixing it. Bids within the quota add 320 kbit/s to the entries, which are Audio. With 25 a second from inside a region capped at 0.3 Mbit/s, every bid and close got 503, and audio stopped for 27 s.

**Fix.** The requests and responses of each method are a flow. A flow gets 5% of a link's rate and 32 KiB in flight as Control. The rest takes the lane of large calls, behind audio. Once that backlog is 400 ms old or long, the caller or the server refuses the call before its handler runs, and the API answers 503 at once. Control events are a flow of their own. While an origin's links have no room for video, normal events share an eighth of their rate, and the rest get 429.

| What a client's request causes | Bound |
|---|---|
| Any call: events, show status, event history, channel records, registry reads and commits, health, placement, shows, admission offers | Its method's flow, in both directions. The limit of 16,384 running handlers is now per flow |
| Large calls: recordings, replays, thumbnails | Already behind audio |
| Raft entries, from changes of channels | A flow that is deferred and never refused, since Raft has its own window |
| Accepted events in entries | The quota, and the share above |
| A viewer's subscriptions, and reports | Not changed. They are per channel or per interval, and not per request |

| Option | Result |
|---|---|
| Apply the quota at the API node | Not built. It cannot know whether a repeated `id` is saved, so its 429 could be wrong, and other methods would stay unbounded |
| Send all calls behind audio | Not built. That lane waits while datagrams are overdue and behind large reads, and failovers need calls |
| Only a share of the rate | In simulation, audio was 2.8 s late and closes were lost: a link has no limit until it has seen a queue. The window fixed that |
| Keep deferred calls within a quarter of the rate | A link with only calls fell to 0.01 to 0.12 Mbit/s behind a cap of 10. Each drain takes the throughput for the share. With the link's whole spare rate, and a start at 320 kbit/s, it gets 0.27 to 0.35 |

**Result.** In the case, 8 of 8 closes got 201 within 1.7 s, and the other channel held once for 0.6 s. Of 7,200 bids, 374 got 201, 427 got 429 and 6,399 got 503. In the second case, 16 of 16 closes got 201, the excess got 429, and the longest hold was 0.3 s.

**Cost.** Bids that exceed a capped link get 503 and not 429, because only the origin knows the quota and the IDs. A flood on one channel also gives 503 to bids of other channels between the same two nodes. An audio-only origin accepts fewer bids than the quota. A request's header has two more bytes, and a response has a new outcome, which earlier releases read as a drop.

**Open.** Accepted events still travel with the audio to edges and viewers, so a narrow backhaul or last mile needs room for them.

**Tests.** `TestFlowBeyondACapDelaysNeitherAudioNorAnotherFlow`, `TestBurstOfCallsPassesAWideCap`, `TestCallsBeyondACapAreRefusedAndUrgentOnesPass`, `TestEventsTakeAnEighthOfLinksWithoutRoomForVideo`.
