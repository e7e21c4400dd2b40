# WRONG-15: edges gave wrong URLs

**Found by.** The edge tester, a model.

**Symptom.** A redirect turned a Bearer token into 401. From an HTTP/2 connection's third request, URLs were `http` despite `X-Forwarded-Proto`. An edge ignored its own `public_url` from `/v1/nodes`.

**Cause.** Clients drop `Authorization` across origins. The HTTP/2 request template omitted the scheme, and so did the test that compares it with the decoder. The edge read itself from the members file.

**Fix.** A redirect has the token in its query, the template has every field of a request, and the edge reads itself from the directory.

**Cost.** The token is in the redirect's URL, as it is in a private channel's other URLs.

**Tests.** `TestRedirectKeepsABearerToken`, `TestTemplatesMatchTheDecoder`, `TestNodeUsesItsPublicURLFromTheDirectory`.
