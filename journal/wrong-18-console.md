# WRONG-18: the console misled

**Found by** the console tester, a model, on `livedge up` in Chromium.

| Effect | Cause | Fix |
|---|---|---|
| Cancel closed a dialog whose request then took effect | Nothing showed a request in flight | The dialog stays until the answer, and a button says that its request was sent. A 503 or a timeout says that the change may still take effect |
| "pinned by an operator" after Unpin | The reason was that of the last move | The API gives `released` once the pin or strategy is gone |
| No return in the timeline | See [WRONG-17](wrong-17-false-status.md) | |
| An error page in the player, and "off air" for a live show | A frame was loaded once, also from a dead edge | The frame follows its edge's state, and "off air" needs an ended show |
| A publish URL with a dead node or a replaced key | The first URL was stored whole | It names a ready node. The new `stream_key_id` shows a replacement |
| "Nothing is saved" five minutes after a show | The default range ended now | Without a running show it is everything retained |
| Wrong totals of viewers | Silent sites count none, and a viewer that moves counts twice | The total is marked as approximate or unknown. The counts of single channels and sites are not marked |
| A degraded region was healthy | Only senders measure congestion | A congested inbound link also degrades a region |
| Pin opened with the defaults | | It opens with the current pin, and keeps its sites |
| A new `#token=` was ignored | A fragment does not load the page | The page reloads |
| Figures and names were cut at 1,280 px | Columns shared the width evenly | Figures have fixed widths, names wrap and fault buttons are shorter |

**Cost.** The selected channel and its show are polled every 2 s, not 5 s.

**Tests.** `TestConsoleStates`, which serves canned responses, `TestReasonNamesNoRemovedPin`, `TestRegionWithACongestedInboundLinkIsDegraded`, `TestStreamKeyIDChangesWithTheKey`.
