# WRONG-21: a recovered backlog part can give a URL a second content

**Found by** the author of the [LOSS-9 fix](loss-9-disk-loss-and-restart.md), a model, as a risk of that fix. It is shown in the simulation only. **Open.**

**How it shows.** The origin a goes down with a part that only it holds. The host sends other bytes under the same frame numbers to b, which the publish protocol forbids. b and c save and serve that part, and both then return with disks from before the failover. The stream is sealed, and a's part is saved in the same slot.

**Cause.** The three disks are then the same as after a restart of all replicas with a backlog, where the part must be saved. The entry names the part's frames, but not their bytes.

| Option | Why not |
|---|---|
| Put the part's hash in its entry, and refuse other content | An entry names frames from their announcements, before their data arrives. Parts without a hash would be discarded again |
| Put a checksum in each announcement, and in the entry | It would work, but changes the publish protocol, and released publishers send none |
| Record each election in the registry | Failover must work while the registry is down |
| Undo the LOSS-9 fix | A restart of two replicas, which is within the fault model, would lose the backlog again |

**Test.** `TestTwoOldDisksGiveAStrandedSlotNoSecondContent` is an expected failure.
