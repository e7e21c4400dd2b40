# LIVE-5: the browser player was silent on links that carry audio

**Found by.** The clients tester, a model, and the third by the model that fixed the others.

| Symptom | Cause | Fix | Longest silence after it |
|---|---|---|---|
| LL-HLS: endless gaps of 2.3 s after the round trip rose to 500 ms | The number of parts in flight followed the lowest round trip ever seen | It also follows the duration of the last two reloads | 0.3 s, with and without TLS, one run each |
| LL-HLS with TLS: silent for 85% of the time on a link near the lowest bitrate | Both tracks fell behind together, and only video that trailed audio caused a step down | Audio over 1.18 s old causes one if the link has no spare capacity | 1.0 s, in four runs from 520 to 680 kbit/s |
| With TLS, 3 of 10 cuts to 150 kbit/s gave 8 to 11 s of silence | The player's own playback report kept the edge from [resetting the connection](slow-links-over-https.md) | The player cancels all its requests first, and starts none during the reset | 1.4 s, in 12 cuts |
| After a reset, old audio delayed current audio | The new request asked for the whole backlog | It has `max_backlog` | 1.6 s at a 150 ms round trip, one run |

**Failed attempt.** Without TLS, prefetching only listed parts left gaps of 2.8 s.

**Still open.** A reset needs a new handshake, so from a round trip of 300 ms a cut to 150 kbit/s gives 2.8 s of silence. Behind a proxy that terminates TLS there is no reset, and the tester measured over 12 s. The media tester, a model, found that LL-HLS with TLS has recurring gaps of 2.4 to 9 s on steady links of 0.75 to 1.5 Mbit/s with round trips of 300 to 400 ms, where prefetched video delays audio. Without TLS, LL-HLS plays only audio after a rise to 400 ms.

**Cost.** A reset can lose one playback report.

**Tests.** `player/test/player.test.ts`. The last fix was checked only in Chromium on a running cluster. `TestDistantPlayerKeepsAudioOverHTTPSWhenItsLinkSlows` is an expected failure, and showed the bug in one of two runs.

The LL-HLS gaps on a steady link have no test. The player's mock edge has no bandwidth that audio and video share, so it cannot show them.
