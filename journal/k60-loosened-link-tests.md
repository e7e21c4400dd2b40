# K60 to K63: loosened link tests

Found by a model that read the history of the tests.

| Test | Original limit | Now |
|---|---|---|
| `TestFaults` | Worst audio delay of 1.5 s, without half the round trip | Restored |
| `TestEveryMessageArrivesOnceAndIntactOrIsReported` | Over half of the messages arrive | Restored |
| `TestPacketSizeFollowsThePath` | Nothing withheld in the last 2 s | Restored |
| The same (K62) | Packets of at most 1,500 bytes under a severe cap | **Open:** 6,012 bytes |
| `TestSharesConvergeByPriority` (K63) | A near link gets 90% of its lowest renditions beside a far one | **Open:** 86% |

**K62.** A link fills up to 20 ms into a packet behind a queue, because it cannot tell a bottleneck that counts packets from one that counts bytes. Audio still meets its limit in that test. No fix was tried.

**K63.** The far link's search for capacity overshoots for a round trip, and the near link takes its throughput in that moment as its share. Three changes were tried on six seeds, of which three fail without any. Keeping 30% more share left two failing. Slowing the search for less urgent traffic fixed all six, and broke eight other tests of recovery and bulk. Slowing it only on long paths left one failing. None was kept, since each only tunes a constant to the seed that the tests run.

The tests still run one seed. With `-seeds 8`, four cases of `TestFaults` miss their limits at seed 7, and two tests of bulk fail within `-seeds 6`.

**Tests.** The expected failures `TestPacketsHaveAtMost1500BytesUnderASevereCap` and `TestNearLinkGets90PercentBesideAFarLadder`.
