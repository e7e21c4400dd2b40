# Over HTTPS, players were silent on links that carry audio

**Found by.** The clients tester, a model. No browser test had used TLS.

**Symptom.** At 140 to 300 kbit/s the browser player was silent for 4.5 to 15 s at a time, and the Go viewer for up to 6.4 s.

| Cause | Fix |
|---|---|
| A TLS record of 16 KiB arrives whole, so every slow link measured about 1.1 Mbit/s | A record fits one TCP segment |
| Browsers use HTTP/2, where audio waits behind video that is written but cancelled. The edge wrote 128 KiB at once | Such a connection starts with writes of 4 KiB, which grow as fast as they leave |
| LL-HLS requested parts before their initialization section, and did not measure them while it waited | It requests the section first |
| The rest of a cancelled probe delayed audio, whose burst started the next probe | The next one waits 3 s |
| When a fast link collapses, whole parts are already in the kernel, and a page cannot close the connection | The player cancels its requests and asks the edge to reset it |

**Measured.** The longest silence after a cut from 20 Mbit/s, with one edge, over push and LL-HLS, in one run each:

| Cut to | Without the reset | With it |
|--:|--:|--:|
| 150 kbit/s | 14.0 s, 9.6 s | 1.4 s, 1.9 s |
| 300 kbit/s | 4.0 s, 4.3 s | 0.7 s, 1.4 s |

**Alternatives and limits.** A hedge at another edge shares the link with the cancelled video, and left 4.7 and 6.2 s at 150 kbit/s. Forcing HTTP/1.1 would limit a browser to three players. A connection with another request in progress is never reset, because it may be a proxy's. So the reset does not help behind a proxy that terminates TLS, beside another player, or with `standard_http_server`.

**Cost.** 1.9% more bytes over TLS, and 14 times as many records. With 300 viewers at full payload, in two pairs of runs, edges took 0.25 and 0.28 cores against 0.23 and 0.27, and the load generator 0.25 and 0.29 against 0.21 and 0.23. Viewers per core were not measured again.

**Tests.** `TestEverySegmentOfAResponseYieldsPlaintext`, `TestCancelledStreamOfASlowReaderLeavesLittleOutput`, `TestOnlyAnIdleConnectionIsResetOnRequest` and `player/test/player.test.ts`.
