# The seller's page omitted events of a burst (fixed)

**Found by** the review tester, a model. Of 61 simultaneous events the page showed 40 and 20, both times without the auction's close.

The status route returned the newest 20 events after the caller's sequence, and the page continued after the last. It now returns the next 20, and the page asks again at once. The route's test in `test/seller_protocol_test.go` failed before the fix.
