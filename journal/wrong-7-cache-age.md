# WRONG-7: a cache served media that was 7.6 s old

**Found by.** The edge tester, a model. The documents had allowed 1 s more than the limits.

**Symptom.** Behind nginx, parts answered 200 until they were 7.6 s old.

**Cause.** `max-age=1` was sent at any age, and nginx keeps such a response for up to 2 s.

**Fix.** Parts and segments are `no-store` from 3.75 s of age. A playlist with a position is `max-age=0`, because its oldest segment is always within 2 s of being unlisted. The oldest part behind nginx was then 5.75 s old.

**Cost.** nginx passes every playlist request to the edge.

**Tests.** `TestCacheLifetimeEndsBeforeTheAgeLimits`.
