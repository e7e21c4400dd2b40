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
| Wrong totals of viewers | Silent sites count none, and a viewer that moves counts twice | The total and the count in every row are marked as approximate or unknown. The sites cannot identify a viewer that another one counts |
| A degraded region was healthy | Only senders measure congestion | A congested inbound link also degrades a region |
| Pin opened with the defaults | | It opens with the current pin, and keeps its sites |
| A new `#token=` was ignored | A fragment does not load the page | The page reloads |
| Figures and names were cut at 1,280 px | Columns shared the width evenly | Figures have fixed widths, names wrap and fault buttons are shorter |

The operator tester, a model, then found three more.

| Effect | Cause | Fix |
|---|---|---|
| The player of a private channel that was created again had an invalid token | The console signed once for each channel ID | It signs again when `stream_key_id` changes |
| No Unpin for a pin that equals the pin of all channels | The console inferred the owner from the values | The API states `has_own_pin` |
| "the default" for another cut, after a controller failover | Only a site with an override in the plan was `inherited` | So is every feed that starts at an assignment other than the default |

**Cost.** The selected channel and its show are polled every 2 s, not 5 s.

**Tests.** `TestConsoleStates`, which serves canned responses, `TestReasonNamesNoRemovedPin`, `TestRegionWithACongestedInboundLinkIsDegraded`, `TestStreamKeyIDChangesWithTheKey`, `TestStandbyInheritsThePlanAndHandsItBack`, and those in `test/console_channel_test.go`.
