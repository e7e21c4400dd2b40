# LOSS-11: a failover discarded the rest of a burst

**Found by** a verifying tester, a model. Of a 100 s file that went through a gateway without `-re` and over a slow uplink, the last 731 to 852 video frames were discarded.

**Cause.** The frames of a burst have nearly the same capture time, whereas those of entries must advance. A new origin takes the host's capture offset from the last entry, so the next frame looked like a break from before the timeline's end. This was shown in the cutter's simulation; the change of origin on the cluster was not traced.

**Fix.** If the first new frame continues the decode times, a new origin adopts its lower capture offset.

## The next encoder

An encoder that connected while the burst was still being sent lost its first frames: 921 of 1,407 audio frames and 600 of 900 video frames on real processes, with an uplink of 300 kbit/s.

| Cause | Fix |
|---|---|
| After a break, the origin discarded frames from over 1 s before the last entry's capture time, which a burst inflates | Within a session it compares with the host's own last capture time. The new entries go back by at most 1 s, as before, and are hold entries for viewers until the host's capture times have caught up |
| After a stall and a failover, a resent frame of a burst was taken for one after a jump, and placed by its capture time | A frame whose capture time precedes every open slot, and whose decode time fits one, keeps its decode time |

**Cost.** Viewers hold until the capture times agree again. The recording dates those frames late, as it does the burst.

A failover after a stall at the change of encoder has [its own fix](loss-10-failover-after-a-jump.md).

**Tests.** `TestFailoverInASlowlyDeliveredBurstLosesNoFrame`, `TestEncoderThatFollowsASlowlyDeliveredBurstLosesNoFrame`, `TestEncoderThatFollowsABurstIsSavedAcrossAFailover`, `TestBurstWithAStallAndAFailoverLosesNoFrame`.
