# WRONG-44: a replaced host that returned late published off-air media

**Found by** the operator tester, a model. Host A went offline, and B replaced it and ended the show. When A returned over 6 minutes later, or after a shorter `retention`, its last 300 s were saved. They appeared in one segment of the finished show, or as a new show. This was a regression of [LOSS-40](loss-40-backlog-of-a-replaced-host.md).

**Cause.** The origin looked for the takeover in the last 6 minutes of the index. Where it found none, it took the current time. Where the scan started within a successor's show, it took that start.

**Fix.** The show catalog, which outlasts the entries, notes the first entry of each session. It keeps those of the last 66 minutes and the one before them. The origin asks the cataloger, and scans nothing. A session whose first entry is a hold counts from the time at which that entry was written. It need not have had a live frame.

| Option | Why not |
|---|---|
| Discard everything if the scan does not see the takeover | With a `retention` under 5 minutes, it loses frames that are promised to the archive |
| A binary search of the index back to the session's start | The entries can have expired, and each step is a call to a quorum |
| The start of the origin's current session | A publisher can be opened long before its first frame, and a third host hides the second |

**Cost.** A catalog has one more field, with about 65 bytes for each recent session. A replaced host's backlog waits while no replica has a complete catalog. In a catalog of release 5237dcef, the start of each session of an open show stands in for its takeover.

**Result.** With a `retention` of 20 s, a host that was replaced after 18 s had 2,353 and 3,254 pictures acknowledged. It now has 541.

**Tests.** `TestReplacedHostThatReturnsAfterItsSuccessorHasExpiredSavesNoLaterFrame` and `TestReplacementTimeIsThatOfTheFirstSuccessorAtAnyAge`.

The same tester saw a replaced host that had never connected add a show that was listed out of order. Its frames now go to its successor's show, and three scripts of that kind pass.
