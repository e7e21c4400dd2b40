# HANG-7: a resend on a slow uplink never reached live audio

**Found by** the hosts tester, a model. At 300 kbit/s, a handover after 77 s stopped live audio for 35 s or more, with 10 to 14 restarts of sending.

**Cause.** A host resends the header of every unacknowledged video frame before current audio. Its pings waited behind them, so it gave up on the origin and started again.

**Fix.** The origin repeats its Route while frames arrive without a Ping. That alone left 15.5 s of silence. The publisher therefore also holds video data until a long resend is delivered, and does not blame the video lane while the control lane's pong is overdue. The silence was then 5.1 s, in one run.

Audio then still waited for the headers. The origin needs order only within a track, so headers that are over 4 s older than the newest saved audio now go in batches, one a round trip, and later frames overtake them. A new generation has no entries for them, and gets the original order. The silence is 1.3 s, in two runs.

**Cost.** Video data waits until the old headers are sent, and their renditions resume at a keyframe.

**Tests.** `TestOriginAnswersWhilePingsWaitBehindAResend`, `TestVideoWaitsUntilALongResendIsDelivered`, `TestAudioDoesNotWaitForTheHeadersOfAVideoBacklog`, `TestDeferredHeadersArePacedAndSentInOrder`.
