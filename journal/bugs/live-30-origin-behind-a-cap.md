# LIVE-29, LIVE-30: a follower behind a cap became the origin

**Found by** the links tester, a model. Four channels of 1,200 and 300 kbit/s had their origin in `east`. `west` was capped at 1.5 Mbit/s, about five times the audio, and `east` was killed 15 s later. Audio was silent for 2.2 to 4.4 s in 7 of 7 runs, and 49 reads of saved parts at `west` got 503 after 9 s.

**Cause.** Each follower took half of the channels. The hosts of those in `west` sent 3 Mbit/s and their backlog by TCP, which no link's budget controls. The links, sampled every 0.3 s, showed that queue full at 220 ms for 6 s. The link from `eu` stayed in a drain at 130 to 210 kbit/s, and gave reads a quarter of that, 37 kbit/s. Every entry needs both survivors, so all four channels were late.

The tester suspected a regression, because c387e226 had 4 such reads in 7 runs. It had the same silences, and the same rule for elections. The count of reads varied from 1 to 14 between runs of one build, and the difference was not explained.

**Fix.** A follower knows from the origin's last reports whether that link has shed live video. The others now campaign one round of epochs higher, so they win a concurrent election. Nobody waits, and two capped followers rank as before.

| Option | Runs | Longest silence | Failed reads |
|---|--:|--:|--:|
| Before | 4 | 1.9 to 2.3 s | 8 to 14 |
| Audio's least rate follows a step in its demand within 0.5 s, not 3 s | 2 | 2.3 and 2.7 s | 1 and 5 |
| **A capped follower ranks last** | 4 | 0.3 to 0.4 s | 0 |
| Both | 2 | 0.3 and 0.8 s | 0 |
| Both, and reads raise an idle link's share as deferred calls do | 2 | 0.2 s | 0 |

The other two changes also gained nothing at 0.8 Mbit/s, in three runs each, and were dropped. Up to ten clusters shared five cores.

| Variant | Before | After |
|---|--:|--:|
| `east` closes its connections | 2.1 s | 0.2 s |
| The cap is on `eu` | 0.7 s | 0.3 s |
| The cap is 3 Mbit/s on `east` and its hosts, 6 runs | 0.6 to 1.6 s | 0.5 to 1.1 s |
| No cap | 0 | 0 |

**Cost.** One survivor takes all of the lost origin's channels while the other is capped. Epochs rise twice as fast. During an upgrade from 5237dcef, an upgraded follower wins every concurrent election.

**Open.**

- At 0.8 Mbit/s the silence is under 0.5 s, but 3 to 16 reads at `west` still fail. Audio takes about 340 kbit/s, and the checker's five reads a second ask for about as much as is left.
- Video that the cap cannot carry is not saved, so one of the four channels has none until the cap ends. The checker reports that as `P4.video_return`, since the cap is on no viewer's path.
- A cap that begins with the loss is not known yet, and a follower behind it can still win.

**Tests.** `TestFollowerBehindACapDoesNotSucceedALostOrigin`, `TestFollowersThatAreBothBehindACapElectOneWithoutDelay`.

**A cost that the viewers tester, a model, measured.** If only the link from the origin's site to the near follower is capped, the far one wins too. With that one 210 ms away, viewers had 71 to 87% of the bitrate in 13 of 20 runs, and 8 runs had over 6 s without video. Before, they had 90% or more and no such outage. A follower cannot tell that cap from one on its region, since its link to the other follower is idle. The fix stays, because the earlier bug cost audio and listed parts.
