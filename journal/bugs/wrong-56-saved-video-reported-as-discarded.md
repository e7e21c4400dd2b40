# WRONG-56: saved video was reported as discarded

**Found by** the core tester, a model. Both followers were full for 200 s, and all replicas were then down for 150 s. Each host got `Saved: false` for about 330 frames that the recording has.

**Cause.** A host stops its frames' age for the whole time in which the origin has them. The origin omitted the first 240 s, so the next origin discarded resent frames whose earlier copies it saved.

**Fix and cost.** Those of [LOSS-54](loss-54-old-backlog-behind-full-disks.md). Both publishers count as before.

**Limit.** A host still discards a frame after five minutes without an origin, although a replica may save its copy later.

**Test.** `TestVideoThatWaitedForFullDisksIsAcknowledgedAfterAnOutageOfAllReplicas`.
