# SEC-13: a link ignored its requested range, and some tokens could not be revoked

**Found by** the auction tester, a model. `POST recording-links` with `from` and `to` got 201 and a link to the whole channel. A self-signed token with the subject `idp|17` played, and its revocation got 400.

**Cause.** Only routes that decode a body refused unknown keys, and none refused unknown or malformed parameters. The edge accepted any subject, and the API only a narrow pattern.

**Fix.** One wrapper refuses every key and parameter that a change would not read, and a malformed query on any route. One function decides what a subject is, for signing, verifying and revoking: up to 255 bytes that a path can name. Refusing `idp|17` at the edge was rejected, because it would lock out shops that sign their users' real IDs.

**Cost.** A client that sent ignored input gets 400. A token with a longer subject is refused. 1,000 revoked subjects can take 255 kB of a channel's record, not 64.

**Left.** A link cannot be limited to a range. That would be a new feature.

**Tests.** `TestEveryChangeRefusesUnknownKeysAndParameters`, `TestSubjectsOfIdentityProvidersCanBeRevoked`, `TestTokenWhoseSubjectCannotBeRevokedIsRefused`.
