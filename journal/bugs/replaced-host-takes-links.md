# A replaced host displaced or held its successor's links

**Found by** the operator tester, a model, in two cases. With the successor's address, the old host replaced working connections every 1.5 s, and viewers had 13 or 14 holds after a site's loss. With another address, it held idle links for good.

**Cause.** A dial from another process with the registered address always won. Each dial and datagram of the old host also postponed the dial of the registered address, although the link was silent.

**Fix.** Another process with the same address is refused until the connected one is silent. A connection that the same process dials during a silence does not postpone this node's own dial.

**Rejected.** Dialing the registered address for each such dial would replace the working connection as often as the old host dials.

**Cost.** If a machine restarts without closing an idle link, its new process waits until the old one is found silent. If the old host connects first, the link is unusable for 3 s.

**Test.** `TestLinkMovesFromAReplacedHostToItsSuccessorAndStays`. All four variants had no link after 30 s before the fix.

The test first failed by chance, in 16 of 288 cases under load: it assumed that the replaced host connects before its running successor. The successor now starts afterwards, and 0 of 288 failed.
