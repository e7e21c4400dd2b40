# A much longer path lost all video, and then audio

**Found by** the clients tester, a model.

**Symptom.** With 550 ms more each way on every edge's links, and no cap, viewers had no video until the fault ended. From 900 ms they had no audio.

**Cause.** A link took any round trip over 800 ms above the configured one for a queue, and held audio from 1.5 s.

**Fix.** A link sends almost nothing at such a delay, so a queue would drain, grow or overflow. A delay that stays level without heavy loss becomes the path's round trip, and the earlier rate returns. The limit is 2.6 s, beyond which no audio would be in time.

**Failed attempt.** Without the return of the rate, video took 8 s.

**Cost.** A standing queue that other traffic keeps level without loss counts as a path, as a shorter one already does. Jitter over 80 ms keeps a long path unrecognized.

**Test.** `TestMuchLongerPathCarriesAllMedia`.
