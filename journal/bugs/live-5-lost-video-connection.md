# LIVE-5: video returned late after the loss of the video connection alone

**Found by** the history tester, a model. Video returned after 6.6 s, beyond a keyframe interval plus 5 s.

**Cause.** The publisher pinged the video lane every 2 s, and then waited 3 s for the answer.

**Fix.** It pings the origin's video lane every 500 ms, so it reconnects within 4 s. The timeout stays, because a reconnect restarts the resend.

**Cost.** 1.5 more pings a second for each host.

**Test.** `TestSilentVideoLaneOfTheOriginIsDetectedWithinFourSeconds`. The gap was not measured again on a cluster.
