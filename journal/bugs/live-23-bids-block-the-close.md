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

**Regression.** The tester of the fix, a model, sent 160 small bids a second, with and without registry requests, across caps of 2.5 and 4 Mbit/s. 32 to 42% of the bids and up to 61% of the channel creations got 503, and none with 5237dcef. 5% of a shedding link's rate is almost nothing, a flow stayed deferred while any message was, and the backlog's age alone refused calls. Now a flow takes its room from video until a queue persists, only the backlog's size refuses, and an event's request retries for its 8 s. The paragraphs above describe the first version.

| Limit on a flow beyond its window | Tester's runs without a 503 | Seeds of the flood test with audio over 1.5 s late |
|---|---|---|
| While the queue exceeds 150 ms | 3 of 3 | 5 of 24, up to 4.7 s |
| While it exceeds 30 ms | 2 of 3 | 0 of 120, and one late close |
| For 1 s after it has exceeded 75 ms | 1 of 4 | 0 of 120 |
| The same, once that has lasted 500 ms | 3 of 4 | 0 of 120 |
| The same, with a floor of 16 kB/s for 1 kB/s | 5 of 5 | 4 of 120, up to 2.1 s |
| 400 ms and 12 kB/s, which was chosen | 5 of 5 | 0 of 120 |

Holds of 2 s were worse on both sides. The values were chosen on these inputs. Under those caps the p99 of a bid is 1.1 to 3.7 s, and was at most 1.5 s with 5237dcef. `TestFlowWithinACapIsNotRefused` fails with the first version.

**Open.** Accepted events still travel with the audio to edges and viewers, so a narrow backhaul or last mile needs room for them.

**Tests.** `TestFlowBeyondACapDelaysNeitherAudioNorAnotherFlow`, `TestBurstOfCallsPassesAWideCap`, `TestCallsBeyondACapAreRefusedAndUrgentOnesPass`, `TestEventsTakeAnEighthOfLinksWithoutRoomForVideo`.
