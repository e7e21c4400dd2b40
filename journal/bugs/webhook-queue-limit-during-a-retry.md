# The webhook queue's limit did not apply during a retry

**Found by** the client tester, a model, by reading. A test with a failing receiver confirmed it: the queue kept 522 notifications, where the limit is 512.

**Cause.** The limit was checked only between deliveries, and one delivery is retried for 24 hours.

**Fix.** The check also precedes each retry, so a queue exceeds the limit for at most one backoff of 15 s.

**Cost.** The oldest notifications of a full queue are discarded, as documented, where they could have been delivered after an outage.

**Test.** `TestQueueLimitAppliesWhileANotificationIsRetried` failed before the fix.
