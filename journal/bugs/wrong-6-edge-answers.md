# WRONG-6: a cut-off edge gave definite answers

**Found by.** The edge tester, a model.

**Symptom.** In a cut-off region an edge was `healthy` and answered 404 for a live show. A cut-off edge answered 404 for a new channel.

**Cause.** An empty window meant no show, an old directory meant no channel, and a relay that was heard meant a working upstream.

**Fix.** "No show" needs the origin's confirmation. "Unknown channel", "ended" and "unauthorized" need a current directory and a reachable upstream. An edge whose relays are silent or report themselves isolated is cut off.

**Alternatives and limits.** A token that has expired or has a wrong signature still gets 401, so that the application renews it while the registry has no quorum. An open push stream ends as unauthorized, because the record that denies it has just arrived.

**Cost.** While the registry has no quorum, unknown and ended channels, and missing or revoked tokens, answer 503.

**Tests.** `TestOnlyAConfirmedEndIsReported`, `TestCutOffNodeDoesNotDenyAChannel`, `TestCutOffNodeDeniesOnlyAnInvalidToken`, `TestEdgeInACutOffRegionIsIsolated`.
