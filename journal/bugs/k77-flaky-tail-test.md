# K77: a flaky test of the origin's tail

**Found by** a model, in a full test run. `TestTailIncludesEntriesThatOnlyOtherReplicasHave` failed now and then. The journal has no output of that failure.

**Probable cause.** The test sent one handover request, and a successor refuses that while its disk lags by 250 ms. A pause of the test's process counts as such a lag. On the version of that time, a flush delay of 400 ms on the successor during the request failed the test in 3 of 3 runs. Without it, 400 of 400 runs passed, with 16 processes on three cores. So this cause is sufficient, and no other was found.

**Fix.** None is left to make. An origin that must hand over repeats its request, and [so does the test](../replica-history.md#the-flaky-tail-test). The fixture also reports a disk's lag only under an injected fault. With a single request on today's version, the test passed in all 80 runs that started, with 12 processes on three cores, so the repetition hid nothing there.
