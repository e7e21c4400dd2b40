# LIVE-1: heavy loss at the origin's site silences its shows (open)

**Found by** the history tester, a model. With 70% loss or a cap of 0.1 Mbit/s between the origin's site and the other regional nodes, viewers everywhere had no audio for up to the whole fault.

**Cause,** from a trace under loss. The origin resigns, campaigns again and gets both votes, which do not reach it. The voters count it as the live origin as long as its node is not silent, so each refuses the other's campaign.

**Failed attempt.** Two replicas gave no vote to a node that had been silent twice within 10 s. Both faults still silenced shows for 30 s, and the change was undone. Loss lengthens the failure detector's threshold: one follower found the origin silent only once in 14 s.

**Next to try.** Count an epoch's owner as live only while it delivers entries, and give no vote for some seconds to a node whose epoch saved none.

**Test.** `TestVotersReplaceACandidateThatTheirVotesDoNotReach`, an expected failure.
