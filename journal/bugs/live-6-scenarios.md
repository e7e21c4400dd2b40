# LIVE-6: fault scenarios failed

**Found by** runs of `livedge bench`, which a model traced. Most runs below had 6 cores of a busy machine.

| Scenario | Cause | Fix and test |
|---|---|---|
| `slow-regional` | Channels left the slow relay, but each new one started there, until its video was late while its audio was not | A channel does not start at a node that has been late and is still busy. `TestNewStreamAvoidsARelayThatStreamsHaveLeftForLackOfCPU` |
| The same | A detour without video returned to that relay, although video was missing because it was also the origin | `TestDetourWithoutVideoDoesNotReturnToAnOverloadedRelay` |
| Any that sheds video | The checker took a probe's substitute, which `Livedge-Fallback` names, for a second content | It must be a lower rendition, with that rendition's bytes. `TestSubstituteMustEqualALowerRendition` |
| `random-faults --seed 6`, `power-loss` | The checker knew no follower on the media's path, so a gap from its fault had no cause. Feeding every region from the origin would send five copies out of a capped region | That fault explains a gap, and excuses nothing else. `TestFaultOnTheFeedingFollowerExplainsOnlyAGap` |
| `random-faults --seed 6` | Every keyframe of the top rendition was late, and an LL-HLS viewer stayed on its slates | The players step down after a late keyframe. The scenario then passed at 0.3 of its load, and once at full size |

**Cost.** A channel that starts during a relay's overload takes a detour without a trial. History files have version 2, and `livedge check` refuses version 1.

## Open

| Scenario | Failure | Cause |
|---|---|---|
| `regional-degradation-without-replica`, a tenth of its load | `P4.video_return` | Links take over 5 s to share a cap that the lowest renditions barely fit, in 6 of 48 simulated onsets. [Partly fixed](live-6-lowest-renditions.md) |
| `slow-regional` | At full size, p99 is infinite 5 s after the fault, in the one run. At 0.6 of its load, in 1 of 4 runs, the slow node's own shows lacked video until 7 s after the fault | [Two causes are fixed](k50-slow-regional.md) |
| `capped-region` | A bitrate share of 0.797 in 1 of 5 runs | Viewers get under half of their bitrate for 5 s after the cap, which ends 6 s before the run |
| `slow-edge` | 2 redirects take up to 1.33 s | [Threads wait for the CPU](../edge-admission.md) |
| The same | In one later run, 31 viewers were also out of budget 8 s after the fault | Not traced |
| `slow-disks` | One viewer stalled for 42 ms, in 1 of 2 runs | Not traced. Another scenario ran on the same cores |
