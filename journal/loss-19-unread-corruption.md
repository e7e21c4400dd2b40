# LOSS-19: a node with a corrupt sealed segment reports healthy

**Found by** a model, while it fixed [truncated segments](truncated-segment-reported-healthy.md). A replica restarts with one changed byte in a stored part. It reports healthy and does not repair the part, which has one copy less from then on.

**Cause.** A start trusts the table of a sealed segment that has its full size. Only a read checks a part, and nothing reads stored parts in the background.

**Open.** No fix was attempted. One read of the part on that node repairs it.

**Test.** Expected to fail: `TestCorruptPartOfASealedSegmentIsRepairedWithoutARead`.
