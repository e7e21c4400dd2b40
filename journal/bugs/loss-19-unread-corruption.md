# LOSS-19: a node with a corrupt sealed segment reports healthy

**Found by** a model, while it fixed [truncated segments](truncated-segment-reported-healthy.md). A replica restarts with one changed byte in a stored part. It reports healthy and does not repair the part, which has one copy less from then on.

**Cause.** A start trusts the table of a sealed segment that has its full size. Only a read checks a part, and nothing reads stored parts in the background.

**Fix.** A [scrub](../../docs/reference/storage.md#scrub) reads every part that the node would serve, and no stream is `healthy` before its first pass ends. It takes the locations from memory, since a table that is rebuilt omits the damaged frames. An ordinary read confirms each suspect, so an expiry, a compaction or a lack of file descriptors never discards a copy.

Its pause is a multiple of the last read's duration, and of the wait of the oldest live write. That needs no setting for the disk's speed. Verifying before `/readyz` was rejected: each restart would leave the channels without a third vote for minutes.

**Cost.** After a start, `healthy` comes only after the first pass, so `LivedgeCopiesMissing` can fire for a large part log. The scrub uses a quarter of the disk's time until then, and 1% afterwards. In one run on a shared virtual disk, the first pass over 2 GB took 9.8 s beside 56 MB/s of writes. Their p99 time to a flush rose from 3 to 13 ms, and their median from 1.5 to 1.6 ms.

**Tests.** `TestCorruptPartOfASealedSegmentIsRepairedWithoutARead`, which now requires the copy as soon as the node is healthy, and `scrub_test.go`.
