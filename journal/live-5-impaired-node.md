# LIVE-5: a node without video moved its viewers too slowly

**Found by.** A review of the code in an earlier round. The documents had stated it as a limit.

**Symptom.** Beside a healthy node of its site, an impaired node moved 5% of its viewers a second, so above 500 viewers video returned after more than 5 s.

**Cause.** That rate keeps an overload from spreading to neighbors that are near the same limit. It also applied to a node that lacks only video, whose links are at fault and not its processors.

**Fix.** Such a node moves its viewers at the full rate, within its neighbors' offers.

**Alternatives and limits.** **Still open:** a late node. The slow rate was the remedy for a collapse at a million viewers, and a faster one cannot be checked on one machine.

**Cost.** None measured.

**Tests.** `TestNodeWithoutVideoInAHealthySiteMovesItsViewersWithinFiveSeconds`, on the model only. `TestLateNodeOfAHealthySiteMovesItsViewersWithinFiveSeconds` is an expected failure.
