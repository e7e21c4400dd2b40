# HANG-29: `standard_http_server` waited without limit for a request's body

**Found by** the clients tester, a model. A request with `Content-Length` and no body stayed open for over 75 s, and counted as a viewer.

**Cause.** The server had a timeout only for the header, and `net/http` reads the body before it responds.

**Fix.** The timeout covers the whole request.

**Tests.** `TestStandardServerTimesOutAMissingBody` failed first. `TestStreamOutlivesTheHeaderTimeout` shows that responses are not affected.
