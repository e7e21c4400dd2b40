# LIVE-43: cold joins at a capped site delayed live audio for seconds (shortened, still open)

**Found by** the viewers tester, a model. Sixteen viewers of four channels failed over to a site that had none of those channels, and was capped at 0.8 Mbit/s, three times their audio. They had no audio for 2.8 to 7.3 s, and listed URIs got 503 or 410. A site that had the channels gave 0.3 s.

**Cause.** A join gets 6.5 s of entries unless its link sheds live video ([WRONG-5](wrong-5-listed-part-410.md)). An idle link sheds nothing, whatever its cap. The entries travel as Audio, first in, first out, so live audio waits for all of them. The links to the edge were sampled every 0.1 s in two runs.

| Time from the joins | The relay's link |
|---|---|
| 0.1 s | It has sent about 90 KB of video at an unlimited rate |
| 0.4 s | It has found the cap and sheds all live video, but 210 to 220 KB of audio are queued, over 2 s of the cap |
| 2 to 5 s | Relays of other regions send 55 to 330 KB of video each, over links that were idle too. The relay's throughput falls from 780 to about 450 kbit/s |
| About 3 s | Queued entries expire, and 50 to 65 KB of them are dropped. More audio is queued afterwards, probably answers to fetches |
| 5.5 to 7 s | The queue is empty |

So the first video is a small part of it. The old audio is the cause, and the other regions' copies prolong it.

**Fix.** A relay sends each entry before the short window of 1.5 s in a message with `IsCanceled`, which becomes true once the link sheds a lowest rendition. Later entries then name the short window's start as `oldest`, and the edge jumps there. A canceled entry does not count as a drop, so fetches of it are not answered. The link and the protocol are unchanged.

| Cap in Mbit/s | Runs before, with it | Longest silence before | With it | `P2.fetchable` before | With it |
|--:|--:|--:|--:|--:|--:|
| 0.8 | 11, 9 | 3.1 to 8.8 s | 1.0 to 2.2 s | 0 to 5 | 4 to 14 |
| 1.5 | 4, 4 | 1.7 to 2.7 s | 1.1 to 1.6 s | 0 to 3 | 0 to 10 |
| 3 | 4, 4 | 1.1 to 1.9 s | 1.0 to 1.8 s | 0 | 0 |

Up to eight clusters shared five cores. Ten other scenarios, with a warm site, lost origins and caps between regions, showed no difference beyond that between runs, in one to five runs each.

**Cost.** More listed URIs fail at such a site. The edge [reads canceled entries on request](live-29-parts-before-a-short-window.md), but the oldest expire first. The window is about 300 KB, and the oldest URIs have 2 s left. That needs 1.2 Mbit/s beside 0.35 of live audio, so no order of sending keeps both promises at these caps. Live audio first is the better order, and links that already shed use it.

| Cap in Mbit/s | `P2.fetchable` in each run before | With the fix |
|--:|---|---|
| 0.8 | 0, 0, 0, 0, 0, 1, 2, 3, 3, 3, 5 | 4, 4, 4, 6, 8, 9, 10, 14, 14 |
| 1.5 | 0, 0, 2, 3 | 0, 4, 5, 10 |

The failures that were read concerned parts 3.3 to 5.4 s old, and most were 410 or 503 after 2.0 to 3.2 s.

**Open.** Those URIs have no short test. One of nine runs at 0.8 Mbit/s had 2.2 s of silence. A relay that is cold itself forwards its whole window, and cancels none of it.

**Test.** `TestColdJoinsReachLiveAudioOverALinkThatShowsItsCapOnlyThen` fails without the fix.

**An independent check,** by the cold-join tester, a model, in 186 runs of this change and its parent. Bids stayed complete and in order. With three nodes, short caps or mixed releases, runs with a silence over 2 s fell from 6 to 1 of 11, and runs with a failed listed URI rose from 3 to 10 of 11. A cap of 1.5 s is enough for that. With bids and an abrupt loss of the site, the longest silence only fell from 6.9 to 5.9 s, for a cause that is not known.
