# K30: a lost site's viewers overloaded the nearest site

**Found by.** The run with 1.5 million viewers.

**Symptom.** The site next to a lost one saturated again and again, while the machines of other sites were half idle.

**Cause.** Viewers that fail over pass no admission, and a node moved none until it was saturated. New joins went to the nearest site until its event loops were full, which on shared machines happens only when those are saturated.

**Fix.** A node that has been above its limit for 3 s moves the excess, within its neighbors' offers. A node also measures the processors on which it may run. From 85% it redirects joins to less busy machines of its region.

**Measured.** One run each, with separate processes on one machine:

| Case | Before | Now |
|---|--:|--:|
| Viewers at a site for 40, 8 s after a site with 200 freezes | 97 | 40 |
| Joins of 200 that stay on a node whose processor another program saturates | 200 | 58 |

**Alternatives and limits.** Refusing a viewer that fails over would silence it. A busy machine never refuses, and redirects to no node on the same processors, since neither would relieve it. Moving the excess after 1 s moved viewers from nodes whose smoothed CPU time had yet to catch up. A tester, a model, found that the first version moved the same excess again while a census still counted the LL-HLS viewers who had left. Stock players move only through content steering. The full run was not repeated.

**Cost.** An edge reads `/proc/stat` five times a second. Offers have one more field, which earlier releases ignore.

**Tests.** `TestViewersOfALostSiteSpreadBeyondTheNearestOne`, `TestJoinsOfALostSiteDoNotSaturateTheNearestMachines`, `TestExcessViewersAreMovedOnceWhileACensusStillCountsThem`, `TestBusyMachineRedirectsNoJoinToItself`, `TestMachineUtilizationCoversOnlyTheProcessorsOfTheNode`.
