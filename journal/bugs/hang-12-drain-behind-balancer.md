# HANG-12: a drain behind a load balancer did not finish

**Found by.** The edge tester, a model.

**Symptom.** After 60 s the draining node had as many viewers as before.

**Cause.** A viewer that the balancer returned to the node got its only move at once, and players ignored a move on a new stream.

**Fix.** A draining node repeats the move each second.

**Cost.** One small message a second for each remaining viewer.

**Tests.** `TestDrainingNodeRepeatsItsMove`.
