# LOSS-3: with a short retention, a repeated bid is saved again

**Found by** the history tester, a model. With `retention: 20s`, a repeat 30 s after the first request and a failover made a second event.

**Cause.** A new origin learns the recent IDs from the log, which no longer has them. The default retention of an hour is not affected.

**Fix.** None was attempted. Answering 503 would refuse every bid with an `id` for minutes after each change of origin. A fix needs a store of IDs that outlives the entries.

**Test.** Expected to fail: `TestEventIDOutlivesAShortRetention`.
