# WRONG-6: a cut-off edge gave definite answers

**Found by.** The edge tester, a model.

**Symptom.** In a cut-off region an edge was `healthy` and answered 404 for a live show. A cut-off edge answered 404 for a new channel.

**Cause.** An empty window meant no show, an old directory meant no channel, and a relay that was heard meant a working upstream.

**Fix.** "No show" needs the origin's confirmation. "Unknown channel", "ended" and "unauthorized" need a current directory and a reachable upstream. An edge whose relays are silent or report themselves isolated is cut off.

**Alternatives and limits.** An expired token gets no 401 either, because a newer record may have made the channel public.

**Cost.** While the registry has no quorum, unknown and ended channels, and invalid tokens, answer 503.

**Tests.** `TestOnlyAConfirmedEndIsReported`, `TestCutOffNodeDoesNotDenyAChannel`, `TestCutOffNodeDoesNotDenyAToken`, `TestEdgeInACutOffRegionIsIsolated`.
