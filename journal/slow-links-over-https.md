# Over HTTPS, players were silent on links that carry audio

**Found by.** The clients tester, a model. No browser test had used TLS.

**Symptom.** At 140 to 300 kbit/s the browser player was silent for 4.5 to 15 s at a time, and the Go viewer for up to 6.4 s.

| Cause | Fix |
|---|---|
| A TLS record of 16 KiB arrives whole, so every slow link measured about 1.1 Mbit/s | A record fits one TCP segment |
| Browsers use HTTP/2, where audio waits behind video that is written but cancelled. The edge wrote 128 KiB at once | Such a connection starts with writes of 4 KiB, which grow as fast as they leave |
| LL-HLS requested parts before their initialization section, and did not measure them while it waited | It requests the section first |
| The rest of a cancelled probe delayed audio, whose burst started the next probe | The next one waits 3 s |

**Cost.** 1.9% more bytes over TLS, and more CPU time at the edge and in the Go viewer for 14 times as many records. Viewers per core were not measured again.

**Tests.** `TestEverySegmentOfAResponseYieldsPlaintext`, `TestCancelledStreamOfASlowReaderLeavesLittleOutput` and `player/test/player.test.ts`.
