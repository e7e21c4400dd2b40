# HANG-7: a resend on a slow uplink never reached live audio

**Found by** the hosts tester, a model. At 300 kbit/s, a handover after 77 s stopped live audio for 35 s or more, with 10 to 14 restarts of sending.

**Cause.** A host resends the header of every unacknowledged video frame before current audio. Its pings waited behind them, so it gave up on the origin and started again.

**Fix.** The origin repeats its Route while frames arrive without a Ping. That alone left 15.5 s of silence. The publisher therefore also holds video data until a long resend is delivered, and does not blame the video lane while the control lane's pong is overdue. The silence was then 5.1 s, in one run.

**Open.** Audio still waits for the headers, which can exceed the 2 s of P4. Sending them later needs a change of the protocol.

**Cost.** After a resend of over 32 KiB, video starts one ping later.

**Tests.** `TestOriginAnswersWhilePingsWaitBehindAResend`, `TestVideoWaitsUntilALongResendIsDelivered`. Expected to fail: `TestAudioDoesNotWaitForTheHeadersOfAVideoBacklog`.
