# LIVE-5: audio of small links is over 2 s late behind a deep queue (open)

**Found by** a model, in the link's simulation.

**Cause.** A link of one channel gets about five acknowledgements a second, and sends video until one is 170 ms overdue. At a fivefold overload and a 200 ms round trip, that queues up to 2.4 s. All of the delay is in the path.

| Failed attempt | Result |
|---|---|
| Stop video at 70 ms overdue | The test passes, but the waiting video leaves in one burst: audio is up to 3.4 s late at other round trips |
| Also resume at 1.2 times the demand | A path that becomes 300 ms longer loses video |
| Do so only if the one-way delay changes twice by 40 ms | Audio is at most 1.92 s late in 27 combinations of ladder, round trip and overload. The media tester, a model, then found that 100 ms of jitter removed video for up to 4 s on a real cluster, so it was undone |
| Require a change of 170 ms | Audio is up to 4.2 s late |

Within two samples, a queue looks like a longer path with jitter.

**Tests.** The expected failure `TestAudioOfSmallLinksIsAtMostTwoSecondsLateBehindADeepQueue`. `TestSmallLinksLoseNoVideoOnALongerPath` fails with the third attempt.
