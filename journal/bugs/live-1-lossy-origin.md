# LIVE-1: heavy loss at the origin's site silenced its shows

**Found by** the history tester, a model. With 70% loss or a cap of 0.1 Mbit/s between the origin's site and the other regional nodes, viewers everywhere had no audio for up to the whole fault.

**Cause,** from a trace under loss. The origin resigns, campaigns again and gets both votes, which do not reach it. The voters count it as the live origin as long as its node is not silent, so each refuses the other's campaign.

**Failed attempt.** Two replicas gave no vote to a node that had been silent twice within 10 s. Both faults still silenced shows for 30 s, and the change was undone. Loss lengthens the failure detector's threshold: one follower found the origin silent only once in 14 s.

**Fix.** The replicas judge an origin by its entries, and not by its heartbeats:

- A replica takes over when the host reports late audio and no entry has arrived for 0.5 s. It used to need a deep queue, which loss does not cause.
- A voter that gets no entries votes for a candidate whom the origin has not refused.
- A node whose saves have stalled says so in its campaigns for 10 s. Two replicas that hear each other then elect one of themselves.

With 12 channels, each player had one audio gap under either fault, which ended within 3 s of the fault's start. None was silent for 2 s, nor with 35%, 50% or 90% loss, 70% in one direction, or 0.5 Mbit/s (one run each). At 35%, video was missing for up to 10.9 s.

**Cost.** An origin that resigns after a stall is now replaced, even if the cause was on its followers. Two flags are new in a campaign's request.

**Tests.** `internal/storage/replication/stalled_candidate_test.go`.

## A regression with slow disks

The second core tester, a model, gave both followers a flush time of 600 ms and paused the healthy origin for 1.5 s. No audio was saved for 12 to 17 s, against about 4 s in the released version.

The first guess was that the stalled origin's candidacy was refused. A trace showed an older fault: a voter gave its candidate 300 ms from the request, but sent its vote only after the flush, and so campaigned against its own candidate. Since the fix above, the stalled origin yielded to those campaigns. The wait now runs from the flush. The longest gap in that case is 2.5 s. `TestVoterWithASlowDiskDoesNotCampaignAgainstItsCandidate`.
