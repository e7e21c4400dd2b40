# K60 to K63: loosened link tests

Found by a model that read the history of the tests.

| Test | Original limit | Now |
|---|---|---|
| `TestFaults` | Worst audio delay of 1.5 s, without half the round trip | Restored |
| `TestEveryMessageArrivesOnceAndIntactOrIsReported` | Over half of the messages arrive | Restored |
| `TestPacketSizeFollowsThePath` | Nothing withheld in the last 2 s | Restored |
| The same (K62) | Packets of at most 1,500 bytes under a severe cap | **Open:** 6,012 bytes |
| `TestSharesConvergeByPriority` (K63) | A near link gets 90% of its lowest renditions beside a far one | Restored |

**K62.** A link fills up to 20 ms into a packet behind a queue, because it cannot tell a bottleneck that counts packets from one that counts bytes. Without that rule the original passes, but in `TestPacketBoundBottleneckWithADeepQueue` the p99 of audio rises from 0.34 to 8.6 s at 900 packets a second, which breaks P4. Applying it only from 250 ms of queue also passes the original, but leaves 800 ms of queue there, against a limit of 300 ms. No promise limits a packet's size, so the rule stays. `TestPacketSizeFollowsThePath` now requires 1,500 bytes whenever the queue is under 30 ms, and at most 25 ms of the cap at its end.

**K63.** The far link's search for capacity doubled its rate before the first feedback. The queue overflowed, and the near link took its throughput in that moment as its share, so it shed two thirds of its lowest renditions for seconds. A search now pauses at 1.3 times the throughput that last built a queue, until the path has carried 1.2 times that. All of 24 seeds then give at least 92%, where 6 had given under 90%. Over 10 seeds of `TestFaults`, the median recovery rose from 2.70 to 2.75 s, and the longest from 4.5 to 4.65 s.

| Failed attempt | Result |
|---|---|
| Keep 30% more share | 2 of 6 seeds fail |
| Slow the whole search for less urgent traffic | Eight tests of recovery and bulk fail |
| Return to the earlier throughput after one short drain | The first seed fails, or the onset of a cap takes longer to settle |
| Restart the search's timer at any queue | A path with jitter recovers after more than 5 s |

The tests still run one seed. With `-seeds 10`, four cases of `TestFaults` miss their video rate at seed 7, and two tests of bulk fail, before and after this change.

**Tests.** `TestSharesConvergeByPriority`, and the expected failure `TestPacketsHaveAtMost1500BytesUnderASevereCap`.
