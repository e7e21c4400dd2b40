# SEC-8: one connection made an edge refuse joins, and 100 took 1 GiB

**Found by** the follow-up tester and the delivery tester, models. One HTTP/2 connection that requested a page of missed events at 7 kB/s used 0.7 cores, and 98% of another channel's joins got 503. 100 connections that did not read held 8 to 11 MiB each.

**Cause.** Each request had limits, and its connection had none. The page was encoded and compressed for each request, and had 106 kB because an entry was never split. The session copied `Host` three times. The server polled all 100 streams whatever it could send. Admission took the time for the viewers' load.

**Fix.**
- A page by sequence ends at 16 KiB inside an entry, and each page is encoded once.
- Every route that computes its response is charged to the connection, by measured time. A connection has about what a viewer costs, 0.1% of a core. Beyond that all connections share 10% of one core, which keeps a proxy's busy connections working, and wait for it. Answering 503 at once was tried first, and refused a viewer that paged through missed events on a slow machine. A playlist without known events is charged too, and is served with those events when no budget is left.
- An HTTP/2 connection starts no response while it holds 128 KiB that only it has. Running streams are still polled, so audio does not wait.
- Shared bodies that slow readers alone keep alive are bounded for each loop. `Host` and the sum of the targets are bounded.

Counting shared media against the connection was rejected: behind a proxy that shares connections, one slow viewer would stop its neighbours' requests. Charging every request was rejected because a preempted handler would then delay a viewer's audio.

**Measured** with the finders' cases, one run each: 0.08 cores for 994 requests a second, with 50 of 50 joins admitted; 0.03 and 0.11 MiB for each connection.

**Cost.** Two clock readings for each computed request. A proxy's connections that exceed 25 computed requests a second each share at most 2,500 a second.

**Left.** A client that opens many connections or streams counts as that many viewers, as real ones do, and `from=` bypasses admission (R29). `standard_http_server` has the time budget and the limit on `Host`, but not those on held output.

**Tests.** `TestUnreadPrivateResponsesAreBoundedAndDelayNoRunningStream`, `TestReaderThatKeepsTooMuchOldOutputIsDisconnected`, `TestLongTargetsOfWaitingRequestsAreRefused`, `TestHostLongerThanADomainNameIsRefused`, `TestConnectionsBeyondTheirBudgetShareATenthOfACore`, `TestConnectionWithoutBudgetGetsOnlySharedResponses`, `TestEventsOfOneEntrySpanPages`.
