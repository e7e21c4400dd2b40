# SEC-14: users' text did not stay text

**Found by** the page, auction and archive testers, models. A bidder's name with U+202E showed the amount 1250 as 0521. An event's `id` forged a line of `livedge watch` and cleared its terminal. `{"Data": 4711}` put a bid's data into the audit log.

**Cause.** The pages joined users' values into one text, the command printed them raw, and the audit log compared a key by case while the decoder does not.

**Fix.** The watch, replay and seller's pages remove direction overrides and control characters from each key, value and type, and isolate any that is not ASCII. A `bdi` element alone would not do, because U+2069 in the text ends it. `livedge watch` escapes every line and quotes a field with a space. The audit log matches the key as the decoder does.

**Cost.** None.

**Tests.** "a name cannot reverse or move the amount" in both TypeScript packages, `TestEventIsOneLineOfThreeFields`, `TestAuditLogOmitsEventDataUnderAnySpelling`.
