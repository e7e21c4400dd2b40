# LOSS-11: a failover discarded the rest of a burst

**Found by** a verifying tester, a model. Of a 100 s file that went through a gateway without `-re` and over a slow uplink, the last 731 to 852 video frames were discarded.

**Cause.** The frames of a burst have nearly the same capture time, whereas those of entries must advance. A new origin takes the host's capture offset from the last entry, so the next frame looked like a break from before the timeline's end. This was shown in the cutter's simulation; the change of origin on the cluster was not traced.

**Fix.** If the first new frame continues the decode times, a new origin adopts its lower capture offset.

**Open.** An encoder that connects while such a burst is still being sent can lose its first frames, and its video up to the next keyframe. Its entries would have to go back in capture time.

**Tests.** `TestFailoverInASlowlyDeliveredBurstLosesNoFrame`. Expected to fail: `TestEncoderThatFollowsASlowlyDeliveredBurstLosesNoFrame`.
