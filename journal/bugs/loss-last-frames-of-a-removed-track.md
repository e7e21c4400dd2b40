# A removed track's last frames were not saved after a failover

**Found by** the clients tester, a model. An encoder restarted without one of its tracks during an uplink outage, and the origin was lost just after the outage. In 12 channels of 4 runs, that track's last 1 to 6 frames had no outcome, and `Finish` blocked.

**Cause.** A late slot closes at the track's next frame, a break or a Finish. On the new origin the break had passed, and Finish skipped the track because it had no configuration.

**Fix.** The removal of a track closes its started slot. The tester's case passed once, with 50 channels.

**Test.** `TestLastLateFramesOfARemovedTrackAreSavedAfterAFailover`.
