# Reservations followed one node's wall clock

**Found by** a tester, a model, by reading. With a clock that was ahead, any change of the policy deleted a current reservation.

**Cause.** The API and the planner compared its times with `time.Now`.

**Fix.** Both use cluster time. The planner gets the times converted to its own clock, so that its intervals stay monotonic.

**Test.** `TestReservationsFollowClusterTime`.
