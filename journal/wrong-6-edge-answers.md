# WRONG-6: a cut-off edge gave definite answers

**Found by.** The edge tester, a model.

**Symptom.** In a cut-off region an edge was `healthy` and answered 404 for a live show. A cut-off edge answered 404 for a new channel.

**Cause.** An empty window meant no show, an old directory meant no channel, and a relay that was heard meant a working upstream.

**Fix.** "No show" needs the origin's confirmation. "Unknown channel" and "ended" need a current directory and a reachable upstream. An edge whose relays are silent or report themselves isolated is cut off.

**Alternatives and limits.** A token that an old record rejects still gets 401.

**Cost.** While the registry has no quorum, unknown and ended channels answer 503.

**Tests.** `TestOnlyAConfirmedEndIsReported`, `TestCutOffNodeDoesNotDenyAChannel`, `TestEdgeInACutOffRegionIsIsolated`.
