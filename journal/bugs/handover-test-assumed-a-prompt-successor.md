# A handover test assumed a prompt successor

**Found by** a model that ran 12 copies of the replica package on 4 cores. `TestHandOverAllLosesNoAppendedEntry` failed once in 24 runs, because b became the origin and not c.

**Cause.** An origin asks the next replica after 400 ms without an answer, so the test depended on c's speed. Blocking c for 900 ms at six moments of the handover gave the role to b in 9 of 12 runs, and lost no entry. Pausing the whole process at random did not show it in 15 runs.

**Wrong guess.** A change that let the origin accept a late answer from its first choice made no difference, and was dropped.

**Fix.** b receives no messages during the handover, and the assertions are unchanged. The test then passed 48 of 48 runs with a or c blocked. `TestLeavingOriginPrefersAReplicaThatTheHostReaches` checks the order of successors on a simulated clock.
