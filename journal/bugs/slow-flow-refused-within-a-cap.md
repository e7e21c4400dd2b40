# Calls that fit a cap were sometimes refused

**Found by** `TestFlowWithinACapIsNotRefused`, whose third seed failed once [idle links stopped pinging](slow-endless-pings.md). With 200 seeds, 10 failed before that change and 15 after it.

**Cause.** A flow that begins on an idle link gets a share of 320 kbit/s, but the next acknowledgement replaced it with the throughput of the idle link. And a limited flow could send about 420 kbit/s however short the queue had become, so one that offered 470 never cleared its backlog.

**Fix.** The raised share holds for 600 ms, unless the path loses heavily. While the queue is under 75 ms, deferred calls may use 1.5 times their usual rate. The first change left 9 failing seeds, whether the share held for 0.6, 1.2 or 3 s, and both leave 2.

**Cost.** In 200 seeds of a flow beyond the cap, the worst audio delay was 335 ms at the median before and 328 ms after, and at most 1,592 ms in both. It exceeded that test's 1.5 s in one seed before, and in two after.

**Test.** `TestFlowWithinACapIsNotRefused`. Seeds 44 and 138, which run only with `-seeds`, still refuse 17 and 42 of 2,667 calls.
