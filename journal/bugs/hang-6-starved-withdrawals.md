# HANG-6: withdrawals starved

Found by the API and leads testers, both models. 1,000 concurrent ends blocked all confirmations, bans kept `/end` waiting for over 60 s, and one full follower made every withdrawal answer 503.

**Cause.** Each withdrawal rewrote the whole directory in turn. A distant caller lost every compare-and-swap. A replica that could not save counted as unconfirmed.

**Fix.** Concurrent withdrawals share one write. Members hold back newer requests for an element once one has conflicted for 1 s. A replica with the record only in memory counts like an unreachable one, so two others still need it on disk.

**Cost.** A request for a contended element can be held for 1 s at each attempt.

**Tests.** `TestConcurrentWithdrawalsShareWrites`, `TestDistantCallerIsNotStarved`, `TestWithdrawalToleratesOneReplicaThatCannotSave`. A first version of the first test used a time limit and passed without the fix, so it now checks that one file is written.
