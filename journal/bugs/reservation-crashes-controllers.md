# One reservation crashed every controller

**Found by** the operator tester, a model.

**Symptom.** A reservation with `ladder_kbps: [1e308]` got 200, and each controller that took over the region panicked in the solver.

**Cause.** Bitrates had no upper limit, so the conversion to bit/s overflowed and no option had a finite cost.

**Fix.** A rendition has at most 1,000,000 kbit/s. The planner ignores a stored reservation that is not valid.

**Tests.** `TestReservationWithAnOverflowingBitrateIsRejectedAndIgnored`, and `TestExtremeValidReservationsGiveAFinitePlan` for the values that remain valid.
