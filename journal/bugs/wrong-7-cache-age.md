# WRONG-7: a cache served media that was 7.6 s old

**Found by.** The edge tester, a model. The documents had allowed 1 s more than the limits.

**Symptom.** Behind nginx, parts answered 200 until they were 7.6 s old.

**Cause.** `max-age=1` was sent at any age, and nginx keeps such a response for up to 2 s.

**Fix.** Parts and segments are `no-store` from 3.75 s of age. A playlist with a position is `max-age=0`, because its oldest segment is always within 2 s of being unlisted. The oldest part behind nginx was then 5.75 s old.

The clients tester, a model, then found reloads of up to 3 s behind `proxy_cache_lock`: nginx stores no `max-age=0` response, so it passed on the waiting requests one at a time. `X-Accel-Expires` now names the last whole second in which the playlist lists nothing over 5 s old. That halved the p99 of a reload behind the lock, to 1.5 s. A longer lifetime would break the age limit, so the lock should stay off. Storing it as already expired failed, because nginx 1.22 locks expired entries too. A private channel's responses must not be stored, and still queue behind that lock.

**Cost.** Other caches pass every playlist request to the edge.

**Tests.** `TestCacheLifetimeEndsBeforeTheAgeLimits`.
