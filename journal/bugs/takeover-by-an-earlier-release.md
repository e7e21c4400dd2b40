# An origin of 65ef63e repeated media after an upgraded one

**Found by** the media tester, a model. Push viewers got up to 24 frames twice, and up to 17 s of a host's backlog was discarded.

**Cause.** That release reads an upgraded entry as one without frame numbers. It maps the host's resend anew, takes what was captured in the timeline's last second, and discards the rest. Its code cannot be changed.

| Option | Result |
|---|---|
| Write a version 1 state with numbers into every entry | The old origin would also fill inherited slots by time, including those of backlog records. Blocking that needs false repeats and digests, and about 25 bytes in each entry for ever |
| An upgraded replica refuses the old one's vote | The show stops if the old one is the only candidate |
| **An upgraded replica campaigns one round of epochs higher**, and hands over to an old one only as a last resort | Chosen. The existing rule, that the higher epoch wins, does the rest, for hosts of any release. A flag in each message tells the releases apart |
| **The host withholds what it wrote for an upgraded origin** | Chosen, for the case that no upgraded replica is left. Viewers skip the failover's frames at a discontinuity, and the next upgraded origin saves them as backlog |

**Still open.** If the only upgraded replica fails as the origin, a host of 65ef63e behaves as before. A current host's withheld frames are discarded if no upgraded origin follows within 5 minutes. They were never acknowledged.

**Tests.** `TestUpgradedReplicaSucceedsAnUpgradedOrigin`, `TestOriginMovesToAnEarlierReleaseOnlyIfItMust` and `TestOriginOfVersion1GetsNoFrameThatALaterVersionMayHaveShown` failed first. The audit's `rolling-upgrade` passed once from the real release.
