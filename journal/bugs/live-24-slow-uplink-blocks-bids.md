# LIVE-24, open: a slow uplink makes bids and the close answer 503

**Found by** the core tester, a model. ffmpeg sent 1.06 Mbit/s by RTMP over an uplink of 0.6. After 20 s a close got 503 twice, and 201 after 17 s, in 3 of 3 runs. With no uplink at all it took 0.7 s.

**Cause.** `attachEvents` keeps an event until an entry covers its capture time, and the entries follow the late media. Each frame counts as progress, so no hold entry is written.

**Options, none built.** An earlier entry could carry the event with its true time, but a recording's range looks for events only near their time. Clamping the time to the entry would misdate a bid by the host's lag.

**Test.** `TestEventDoesNotWaitForTheMediaOfASlowUplink`, an expected failure.
