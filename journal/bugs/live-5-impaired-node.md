# LIVE-5: a node without video moved its viewers too slowly

**Found by.** A review of the code in an earlier round. The documents had stated it as a limit.

**Symptom.** Beside a healthy node of its site, an impaired node moved 5% of its viewers a second, so above 500 viewers video returned after more than 5 s.

**Cause.** That rate keeps an overload from spreading to neighbors that are near the same limit. It also applied to a node that lacks only video, whose links are at fault and not its processors.

**Fix.** Such a node moves its viewers at the full rate, within its neighbors' offers.

**Alternatives and limits.** A late node may be late because of its load, and the slow rate was the remedy for a collapse at a million viewers. It now changes to the full rate once it has been late for 2 s with an audience that it served in time before. A first version changed after any 2 s. In a model of nine nodes with a hidden bottleneck 15% above their load, that turned a surge at one node into a permanent collapse. A node whose audience grew in the 3 s before the fault sheds that growth at the slow rate first, so its last viewers can still take over 5 s.

**Cost.** In that model, over 16 cases, the same 14 recover as before. Near the bottleneck, viewers spend up to 3.2 times as long on late nodes. Nothing was run at scale.

**Tests.** `TestNodeWithoutVideoInAHealthySiteMovesItsViewersWithinFiveSeconds`, `TestLateNodeOfAHealthySiteMovesItsViewersWithinFiveSeconds` and `TestLateNodeOfAHealthySiteCausesNoCascade`, on the model only.
