# A show on a slow uplink read `live` while its viewers held

**Found by** the adoption tester, a model. An RTMP uplink was capped to two thirds of its bitrate. The state stayed `live` and no webhook came, while `cut_delay_ms` reached 10,789.

**Cause.** The state followed only hold entries and filler. TCP delivers every frame in order, so the origin cut complete entries, each later than the one before.

**Fix.** An entry also indicates `degraded` if its cut delay is 4 s, or 1 s above the lowest of the 14 entries before it. Both limits are 0.5 s lower while the show is degraded. The state remains a function of saved entries, so every origin derives the same one.

| Option | Result |
|---|---|
| The age limit alone | At two thirds, 12 s pass before the delay is 4 s. Viewers hold from the first second, because their buffers drain |
| The channel's budget as the limit | A track that constantly lags by 2 s plays well, and would be degraded for the whole show |
| The age limit and the rise | The webhook came 4.8 s after the cap, with ffmpeg behind the emulator |

**A slow rise (WRONG-32).** An uplink at 80 to 99% of the bitrate was reported only at 4 s, although viewers hold from 1.8 s on until the delay is steady. From that age on, an entry is now also late if the least delay of each of four windows of 14 entries is 100 ms above that of the one before. With three windows, a steady host with 600 ms of jitter and one step of 350 ms read `degraded` at the eighth of 200 seeds. With four, none did. The state lasts up to 8 s longer than the rise.

**Limits.** An uplink at over 96% of the bitrate is reported only when the delay reaches 4 s. The delay of an RTMP host is an estimate (WRONG-7).

**Tests.** `show_delay_test.go` and `TestRTMPUplinkBelowItsBitrateIsReportedAsDegraded`.
