# SEC-1: a cache served private media without a token

**Found by.** The API and edge testers, both models.

**Symptom.** Behind nginx, one viewer with `Authorization: Bearer` made 25 of 25 parts readable without a token.

**Cause.** A private channel's responses had the `Cache-Control` of a public one, and the header is not in a cache's key.

**Fix.** Every response of a private channel is `no-store`. The one function that starts cacheable responses decides that.

**Alternatives and limits.** `Vary: Authorization` depends on the cache honoring it, and still serves an expired or revoked token.

**Cost.** A cache collapses no requests of a private channel, even with a shared token.

**Tests.** `TestPrivateChannelIsNotCacheable`.
