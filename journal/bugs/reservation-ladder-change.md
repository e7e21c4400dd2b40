# A change of a reservation's ladder was ignored

**Found by** the operator tester, a model.

**Symptom.** A new `ladder_kbps` of a reservation in effect got 200, and the plan still reserved the old bitrates.

**Cause.** The planner applied a reservation's ladder only to a channel that had none, so the first one counted as measured.

**Fix.** It applies the reservation's ladder in every round until it has measured the show's own.

**Test.** `TestReservedLadderAppliesUntilOneIsMeasured`.
