# WRONG-6: `/readyz` passed a node that could not catch up

**Found by** a tester, a model. A regional node on an empty disk answered 200 while another replica was down, which invites the next restart.

**Cause.** Readiness counted the streams that were catching up, and left out those without a quorum.

**Fix.** A node is ready only once it has caught up in every stream.

**Cost.** A node that restarts while another replica is down is not ready until that one returns or is replaced, or the channel has a new generation.

**Test.** `TestNodeThatCannotCatchUpIsNotReady`.

**A regression.** The second core tester, a model, lost one site and restarted one replica. The show continued in a new generation, but the seal had started a catch-up in the old one on both survivors, so no regional node was ready. Only a channel's current generation counts now. `TestEarlierGenerationThatWaitsForALostSiteLeavesNodesReady`.
