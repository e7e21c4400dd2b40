# A jump after a failover lay inside the earlier origin's chunks

**Found by** the checker on 66 machines, in six channels: `P4.alignment` by 3.6 to 4.6 s in one part, and `P3.skip` of about 180 audio frames. Each time the host resumed at its live point, over 3.5 s after the last saved entry. Why the hosts took that long to reach the new origin is not known.

**Cause.** The origin wrote one hold of 40 ms, and continued with the new frames after a discontinuity. The earlier origin had streamed chunks beyond its last entry, and an edge omits filler that chunks have covered. Viewers therefore got no filler, and the last streamed pictures were at the positions of the new audio.

**Fix.** Before such a jump, holds continue until two parts and the host's lag after the inherited timeline, so the last one is beyond the chunks. The stock players' timeline gains about 0.6 s of filler, after an outage of at least 3.5 s.

**Limit.** The new origin does not know how far the chunks reach, because replicas report them about a second later. An origin that had more than one unsaved entry can have streamed further. Holds for the whole outage would cover that, but all stock players would then be that much later.

**Test.** `TestJumpAfterAFailoverFollowsAHoldThatNoChunkCovers` failed first. The run on 66 machines was not repeated for this entry.
